# One full disk kept a new steward of three from starting

A model tester found it on real processes.

**How it showed.** One of three edges had a full disk, which nothing had noticed. `apply` moved another edge's path to a new link, and founded its steward on all three. That never had a leader, and all 20 sessions on the healthy edge lapsed.

**Cause.** A founder recovers like any unproven replica, so each of three needs an answer from both others. The full node could not save the plan, and dropped questions about a steward that it did not know.
One that had saved the plan but not its bid was silent too. We first suspected only that second case.

**Fix.** A node whose disk has stalled for a second over a plan, or over its bid, says so to a founder's probe. The prober goes on without it only if all of these hold:

- Its process ran before the founding was ordered, drew the winning bid, and has heard of no entry.
- It makes a majority with the members that have saved its incarnation.
- Every other founder has given that answer in both rounds, and none is known to have run.

The late founder still needs its bid to win, and then recovers or joins as any late one does.

| Option | Verdict |
| --- | --- |
| Have `apply` test each disk with a write | The disk can fill after the test, and a small write does not show that a plan fits. |
| Answer that the replica is gone | It may yet start. Two such founders could later side with a member and with its clone, one each. |
| Let a majority of winners start without the rest | It would cover a dead founder too. But founding once would then rest on the bids alone, and a refounding of `core-s1` forgets those. |
| **An answer of its own** | Shipped. |

**Tests.** `TestTwoFoundersStartAStewardWhileTheThirdCannotSave` fails without the fix, for the plan and for the bid. `TestOneFounderDoesNotRecoverOnTheWordOfTwoThatCannotSave` fails without the demand for a majority.

**Cost.** Such a steward starts after about 2 s. The answer is a notice with no new field, which earlier releases ignore, so the fix needs all three founders upgraded.
Until the third has joined it is a steward of two, so one lost disk needs `refound`, as a model tester showed (`late-founder-and-one-lost-disk.py`). A stop of either member then exits with 4.
`TestKnownIssueAStewardThatAFounderHasYetToJoinSurvivesNoLostDisk` shows it. No fix was tried.

**What is left.** A steward of three still waits for its third founder if that dies after `apply` has asked it and before it has answered the others, or if a sound founder restarts before it has recovered while the third disk is full.
`TestKnownIssueANewStewardOfThreeWaitsForAFounderThatHasJustDied` shows the first. `apply` learns only of a disk that has already failed a write.
