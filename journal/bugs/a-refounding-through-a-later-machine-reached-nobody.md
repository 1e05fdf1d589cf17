# A refounding through a later machine reached nobody

**Found by** chaos, in five seeds that ended as `stuck`. A model traced them, and repeated the fault on real processes.

**How it showed.** A steward machine was added, and the other nodes then went back to before that, by a snapshot or by lost disks and old folders.
`refound core-s1` through the new machine ordered the steward three times and failed. So did the next run. Through an old machine it worked, and the command picks one by chance.
It failed likewise through an edge that knew of the removal of the last machine, if that machine and the other edge had gone back to before it. On real processes that too failed before the fix and passed after, once each.

**Cause.** The new machine had the newest plan, so it saved the refounding. The old nodes take a plan only from a machine that their own plan names, or from most edges. The founders had the order, and never the plan.

**Fix.** If half of the nodes that answer are behind, the command asks each machine among them for the newest plan that it can get. If that is older, the command goes on through that machine, and carries the newer plan as it would the cluster folder's.
If the carried plan is draining every machine that the old nodes know, those found the steward, and hand it to their successors. The command used to say that no machine answers.
The simulated operator does the same, and the seeds then pass on their own commits.

**An option that was built and dropped.** The new machine handed the plan to the old ones, with the operator's token. That ended the hang too, but went round the checks of a carried plan.
Nodes that were put back may have admitted under a longer `max_ttl`, or on a link that the newer plan has forgotten, and their fence would have been short or missing.

**Wrong guesses.** It first looked like the simulated operator's fault, as if old nodes would turn the new machine's order away. They take it, for its token.
The removal of the last machine was taken for the known issue in which all machines are lost. But the machine runs, and only the simulated operator had it believe an edge's plan.

**Cost.** An old machine takes no token for 30 s after a stranger has named a later plan, and the command waits for that. The new machine's replica is not asked for its books, as it never was on the way that worked. No format changes.

**What is left.** The command must reach an old machine's API, with a token that its plan has. `TestKnownIssueARefoundingAfterAPutBackFailsWithATokenThatWasAddedSince` shows the token's part; an API out of reach was not run.
The command does not turn for [one old machine beside one edge](old-nodes-believe-no-later-machine.md). If two nodes were added, [the old machines can refuse every token](a-put-back-across-a-change-of-nodes-hangs.md).

**A second reading.** A model tester ran it on real processes with three commands at once, with no folder, with an old machine dark, and with the new machine never stopped. Each run kept the newer plan, ended with one leader, and filled a link exactly to its lowered capacity. Beside a leader, the command was refused.

**Test.** `TestARefoundingThroughAMachineThatWasAddedSinceASnapshotReachesTheOthers`.

## Fixed by signed plans

[Signed plans](../signed-plans.md) let the old machines take the later plan, and so its tokens. `TestARefoundingAfterAPutBackTakesATokenThatWasAddedSince` shows that. The command still turns to an older machine, for a snapshot from before `finish-upgrade`.
