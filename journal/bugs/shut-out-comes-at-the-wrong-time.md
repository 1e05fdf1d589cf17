# A session's shut-out came too late, or when it was no longer wanted

**Found by** a model tester of [the fix that added that step](session-hides-an-unanswered-modify.md), on real processes. The last two were brought in by it.

| Script | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `shut-out-skipped.py` | Packets behind nginx were dropped for 8 s. A Modify that had timed out landed 5 s after the session had shown the old path, whose link was then given away. | The shut-out had gone unanswered too, so the renewal went first, and the session then rested for a third of its ttl. A shut-out that the edge refused counted as done. | It counts only if it is admitted or `aborted`. Until then it is repeated after each renewal, at once and then after pauses that double. |
| `shut-out-hides-lost-change.py` | A raise timed out, landed and was shown. After a lost disk it was never put back. | The shut-out was still pending. It applied to the restored revision, and its new revision hid the loss. | A later revision ends the need for it (`keepOpen`). |
| `own-shut-out-aborts-modify.py` | An owner that repeated its Modify during a restart got `Aborted` in 43 of 240 calls. | The call took its own session's shut-out for another caller's change. | None is sent during the owner's Modify. One that is already on its way can still cross it, and `Aborted` is then a true answer. |

**Tests.** `TestAShutOutThatFailsIsRepeatedSoon` and `TestAShutOutThatIsNeedlessHidesNoLostChange` fail without the fix. `TestAShutOutDoesNotAbortTheOwnersNextModify` fails if only its own rule is taken out.
It passes on the old code, where the first bug hides the third. All three scripts hold.

**Cost.** A few more renewals while shut-outs fail.

**A fourth**, from a model tester of this fix (`retry-forgets-the-open-modify.py`). An owner's second call began from an older revision than its first had reached, and timed out too. The shut-out then named the older one, and the first attempt landed late.
The session now keeps the later. `TestARepeatFromAnOlderRevisionLeavesTheOpenModifyToBeShutOut` failed before.
