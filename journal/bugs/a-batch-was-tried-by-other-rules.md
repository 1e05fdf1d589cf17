# An atomic batch was tried by other rules than it was applied by

**Found by** model testers, on real processes of 0.9.0.

**How it showed.**

| The batch | What happened |
| --- | --- |
| An `Ensure` of an id that had just ended, and then its `Release` | The edge panicked, and then its standby did. Any tenant could do that. |
| Under `short_ttl`, an `Ensure` that only restated a film near its end, and then a new film | The assertion about the long allowance ended the process. |
| An admit of an enforced class, and then a raise that did not fit | The rejection was advisory, since the last class was on trial. |
| A repeat of two `Ensure`s whose better options did not fit | It was rejected and renewed nothing, so the call expired. |
| One that waited with the sequence 2, while a late copy with the sequence 1 came | It was rejected on an empty link. |

**Cause.** A trial kept the ids that it had changed in a map beside the book, with its own rules for what is long, covered, barred or dead.
In the first case a handler read the book, which still had a tombstone where the map had an entry. In the second the map sorted an entry again, and the real change did not.
In the third the class was looked up after the trial had been taken back. In the fourth the handler counts on being told that a raise does not fit, and a trial never said so.
In the last a call's sequence was compared with the book's, which a batch that waits has not changed.

**Fix.** A trial now [calls the functions that make the change](../atomic-batches.md#one-implementation), on the real book, which can undo them. The map and its rules are gone.
A choice that its request can do without is weighed in its turn, and is refused as it would be alone. If the batch is rejected all the same, it is tried once more without any such choice.
What a part found is noted in its turn. A call ends no wait that has a higher sequence.

An `Ensure` that failed a batch was also shown without its `standing` reservation, which reads as "not live". It now shows the id as it is after the trial.

**Cost.** See [the figures](../atomic-batches.md#one-implementation).

**Tests.** `TestABatchMayEnsureAndReleaseAnIDAmongManyThatHaveEnded`, `TestRestatingAFilmInABatchFreesNoLongAllowance`, `TestARepeatedBatchRenewsWhatItCannotRaise`, `TestARepeatInABatchForgoesItsRaiseForALaterPart`,
`TestAnEnsureHasNoEffectWhileItWaits` and `TestCallsAndBatchesAgreeWithAPlainReference` all fail on 0.9.0. `FuzzCalls` and `TestUndoLeavesNoTrace` are new too.
