# A re-imaged edge heeded an original that had an older plan

A model tester found it on real processes. Its script was lost, so we ran 72 such histories in the simulator. Two kinds failed. Both also fail at d0600b25, where the tester's did not, so its history may be a third.

**How it showed.** The only steward machine was cloned, and the cluster then grew through the clone. An edge was set up again from its first folder and reached the original. The tester booked 123% of a link.

| Cause | Fix | Test, which fails without it |
| --- | --- | --- |
| The original was still a backup in that plan. The edge inherited a closed copy from it, and took the copy's old bar and its having served for its own. | An empty disk stays a newcomer when it inherits, and takes no bar from the copy. | `TestAWipedNodeTakesNoBarFromTheOriginalsClosedCopy` |
| Neither plan named another edge, so the inquiry ended at once, before the later nodes' next ping. | A newcomer that has nobody to ask, and whose steward shows that it has run before, waits 5 s. | `TestAWipedNodeThatKnowsNobodyToAskGivesLaterNodesTimeToSpeak` |

**Cost.** Only clusters with one steward machine pay. The only edge is served 5 s later after its disk is replaced.
A disk that is replaced after a clean stop now waits like any wiped one, for one other edge that has served, or else for half of them.

**What is left.** If no later node reaches the edge in those 5 s, it and the original see just what a cluster of those two would. No rule can tell them apart: `TestKnownIssueAWipedNodeHeedsTheOriginalIfNeitherKnowsOfAnyOther`.
