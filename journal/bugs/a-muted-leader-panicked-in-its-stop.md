# A muted leader panicked in its clean stop

Chaos seed 701004475 ended in `panic` at 4c210a66: "nothing is logged after a close record".

**The history.** A paired leader on a trusted disk crashed and was resumed, and its disk saved nothing. Until it has synced a frame, such a run says nothing to stewards, but it still hears them, and it handed back slack that one recalled.
It was then stopped. It had meanwhile gone on without its standby, so it offered its slack as a lone edge does.

**Cause.** Two features met. On a trusted disk a return is logged before it is reported, so that [a run which goes on alone](../going-on-alone.md) cannot spend it. A lone edge puts each return into its next frame, which the close record is at the latest.
A muted one does not attend to its accounts, so the return was still unlogged at the close, and the offer asked for a frame that could no longer be written.

**Fix.** A closed log needs no such frame. No start spends its accounts, and the offer already waits until the close record is synced.
Flushing a muted run's accounts before the close was weighed. That would send its reports too, which is what the muting forbids.

**Test.** `TestALeaderThatIsMutedStopsWithAReturnThatItsLogLacks` panics without the fix.
