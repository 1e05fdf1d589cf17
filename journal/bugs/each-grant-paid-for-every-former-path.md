# Each grant paid for every former path

**Found by** a model tester, on real processes ([the trial](../trying-the-limits.md)). It came with [the room for moved traffic](../room-for-moved-traffic.md).

**How it showed.** An edge had 10,000 paths with two reservations on each, and an `apply` moved them to empty links. From the first stranded event to the last move took 7 s, and 25 s on busy cores. With 0.9.0 it took one or two.

**One cause.** Before each grant, `awaitsCount` charged the pacer for a look at all of the edge's former paths, even once the edge had counted and no look was taken. The pacer then rested for work that nobody did, and that grew with the square of the paths.

**Fix.** It charges only for a look that it takes. In one run on quieter cores, the move then took 4 s instead of 7.

**A wrong guess.** Every page of a report carries the edge's whole count, which showed in a profile. Sending a long count less often made no difference that could be measured, and was dropped. A profile could not show the cause, since that took no CPU. Adding up the pacer's charges by caller did.

**What remains.** On busy cores the fix gained nothing. In two runs side by side, the last move came 16.5 and 18.5 s after the command, against 18.5 and 16 s without the fix, and 12 and 4 s with 0.9.0. With four classes and 4,000 paths it took 26 s against 9 s with 0.9.0. Stewards change leaders meanwhile, and each poll makes another plan, but neither was shown to be the cause. That is [a known issue](../../docs/known-issues.md#large-numbers-can-stall-an-edge-or-a-reroute).

**Test.** `TestAGrantToAnEdgeThatHasCountedTakesNoLookAtItsFormerPaths`.
