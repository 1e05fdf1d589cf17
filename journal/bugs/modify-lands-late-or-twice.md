# A Modify lands late or twice

Found by model testers: `retry-undoes-later-modify` and `repeated-modify-drifts` in the `clients` cases, the latter also in the `admission` cases, and `proxy-replays-stream` in the `overlap` cases.
A model tester of the clients added `proxy-replays-batch.py`.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| 2 and then 25 Mbps were confirmed, and the edge held 2. | The client repeated an attempt that nginx had timed out, and TCP delivered that after the next call. | Every Modify of the client names a [revision](../revisions.md). | `TestALateModifyUndoesNothing`, `TestARetriedModifyCannotLandAfterTheNext` |
| `headroom reserve` said "rejected", and the first attempt was then admitted. | The retry hid that an attempt had gone unanswered. | A refusal after one is reported as `unavailable`, so the command prints the id. | `TestARejectionDoesNotHideAnUnansweredAttempt` |
| A stream or a Batch was applied again after a crash, over a later Modify. | HAProxy says REFUSED_STREAM if it has seen no headers, and gRPC then sends the call again unasked. | The client lets gRPC keep nothing to send again. For other languages, the edge sends the headers of Modify, Batch and BatchStream as it takes the call. | `TestACallThatAProxyCallsRefusedIsNotSentAgain`, `TestACallThatMayModifyHasItsHeadersBeforeItsAnswer` |
| "200 Mbps here, or else the wide path" ended as 200 Mbps on the wide path. | What an option leaves out comes from the reservation, which the first attempt had changed. | The entry keeps 16 bits of the last Modify if its options give different fields. The same again leaves the reservation as it is. | `TestARepeatedModifyEndsOnTermsThatItOffered` |

If another caller's change comes between, the client reads the revision again and goes on, so concurrent Modifys still all succeed. It does so only if every attempt was answered. Otherwise its own may have come first,
and it returns `aborted` (`TestAModifyIsNotMadeAgainOverSomebodyElses`).

## Wrong turns

The first version let a Modify that names the current revision mean its options anew. But a command that is run again reads the revision afresh, so it drifted as before. A repeat is now a repeat whatever it names.
A caller who wants the mixed terms lists them. Refusing such options was simpler, but the recipes use them. Answering "as it is" whenever some option is met already would never raise "25 Mbps, or else stay on this path".

## Costs

Early headers are one more write for each Modify and Batch over gRPC. Behind HAProxy a crash then ends those calls with `internal`, where it was `unavailable` or a silent replay.
A rejection that follows the edge's own `unavailable` within one call also reads as `unavailable`, since a proxy can say the same.
It also stopped gRPC from sending a call again after a GOAWAY, which was [a bug of its own](goaway-hides-rejections.md).

The longer records moved one step of `TestNoStepIsLongForTheNumberOfPathsAndLinks` from 212,000 to 252,000, past the budget of 250,000. I took that for compaction. It was the switch to a plan of 10,000 links, which shared its step with
however much of the last slice of preparation chance had left. A large switch now waits for a step of its own (`Turn.Fresh`).
