# Rx aborted a call that had ended just before a crash

**Found by** a model tester, under load: 11 of 14 needless aborts came from a gateway that had been killed and started again.

**Cause.** A gateway does not mark the release of a call that it granted last, and wrote the end to its file up to 200 ms later. After a crash it took its own release for a stranger's.

**The fix.** It saves the end before it releases. Marking every release would add an event to each call.

**Cost.** Such a termination waits for one sync, which concurrent ones share, and for 500 ms at most. Not measured.

**Test.** `TestACallThatEndedJustBeforeACrashGetsNoAbort`.
