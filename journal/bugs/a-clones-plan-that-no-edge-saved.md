# Chaos let an original undo a plan that only its clone had

**Found by** chaos seed 800044085, which replays on 0.9.0.

**How it showed.** A link had 42,870 kbps in edges' hands, over its 40,000.

**Cause.** This is the third case of the limit "No machine runs twice". The trace has these steps:

| Second | What happened |
| --- | --- |
| 0.70 | The only steward machine is cloned. The disks of both edges stall. |
| 0.91 | The clone saves version 2, which lowers the link from 100 to 40 Mbps. One edge writes it and never saves it, and the other is not sent it. |
| 1.33 | That edge and the clone lose power. The clone does so again at 1.50, and stays off. |
| 1.87 | The original canvasses. Both edges have version 1, and have witnessed only entries of the original's own term. |
| 1.88 | The original leads, and grants by version 1. |

Nothing that the original could reach knew of version 2.

**Fix.** None in the product. In chaos, the original loses power if it takes the lead back while only the clone has saved the newest plan.

**The option not taken.** Chaos could propose no plan while an original runs. It would then never test the case that is promised, in which an edge has saved the plan.

**Test.** `TestALoneMembersOriginalMayLeadAgainOnlyIfAnEdgeHasSavedItsClonesPlan` checks both sides of the limit.
