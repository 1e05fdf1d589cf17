# A confirmed `fence end` went with its steward's disks

**Found by** a model, in the simulator, as what [earlier](refounding-revives-dropped.md) [fixes](second-refounding-revives-dropped.md) had left.

**How it showed.** A dead edge's quota was freed, and its steward was refounded with no survivor. The edge returned with all of its reservations.
It did so too if the order lay between two refoundings, of which the first had no survivor. And after any refounding, what had expired before the order read as `KIND_DROPPED`.

**Cause.** Only the steward's replicas had the order. They passed it on as the run of the edge's account, which a refounded steward may lack, and without its time.

**Fix.**

- Once the stewards have committed the order, the command records it in the plan and in the cluster's folder, as `apply` does. A refounded steward takes it from there as from a survivor that is behind.
- An order for an edge with no account names its generation. The edge logs which generation it has last checked in with, and so knows whether it has missed that. If its log does not say, it ends nothing on that word.
- Each order keeps its time. The edge is told all of them, and goes by the first that it has missed.

| Other option | Why not |
| --- | --- |
| Record the order before the stewards act | One that they refuse, because the edge has just started, would end live reservations at the next refounding. |
| End whatever was admitted before the order's time | A leader's clock may be suspect or wrong, and old word must never end a later admit. |
| Have the node that takes the order record it | It cannot write the cluster's folder, which is all that outlasts every steward machine. |

**Cost.** Some 50 bytes in the plan for each steward of such an edge, and fields of feature version 7. While `core-s1` has no leader the command frees the quota, but exits with 1. A repeat records the order.
A program that calls `AdminService.Forfeit` itself records nothing.

**Test.** `TestAForfeitOutlastsRefoundingsWithNoSurvivorAndEndsNothingLater`, `TestWhatHadExpiredBeforeAnOrderIsNotDroppedAfterARefounding`, and on real processes `TestFenceEndOutlastsEveryDiskOfItsSteward`.

**A second reading,** by another model. Random walks of orders, returns, lost disks and refoundings on real processes revived nothing and ended nothing later. So did an order with no folder, and one beside `apply`.
Two rests have a fix left to try. A leader with a suspect clock could refuse the order. Before `finish-upgrade` the command could refuse it too, or keep it in the cluster's folder. Only what 0.7.0 has ordered is beyond repair.

**Both rests are gone.** No cluster runs below [version 7](../lowest-version.md), and a leader with a suspect clock refuses the order. It checks no edge in either, so the quota would be of little use until then.
An order that an earlier release took without a time still has none. The test is `TestNoQuotaIsFreedWithoutTheTimeOfTheOrder`.
