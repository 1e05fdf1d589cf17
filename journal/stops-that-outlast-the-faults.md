# Chaos took a cluster to be in order while a node was still stopping

**Found by** nine chaos seeds, as `stuck`: order has not lasted. The harness was wrong.

**Cause.** In each seed, a fault told a node to stop shortly before the faults ended. A stopping node serves for up to 6 s while it hands over, calls the roll and calls the edges whose copies it keeps.
The harness saw it ready, took the cluster to be in order, and then blamed the product for the end of the stop that it had ordered itself.

| Seed | Told to stop | Faults end | Blamed |
| --- | --- | --- | --- |
| 41014343 | 2.33 s | 3.13 s | At 4.58 s, 141 ms after its restart |
| 41015034 | 2.40 s | 2.74 s | At 4.04 s, 11 ms after its restart |
| 41017817 | 4.46 s | 4.63 s | At 6.13 s, while it closed its log |
| 41023414 | 4.18 s | 4.83 s | At 6.18 s, while it closed its log |

Seeds 41023843, 41029008, 41031842, 41033440 and 41033942 show the same.

**Change.** Order now also demands that no node is stopping. The node must end, restart and be ready within the same spell of patience, and order must last from then on. No node is excused.

**Test.** `TestOrderBeginsOnlyOnceEveryStopIsOver` fails without the change, and shows that an edge which does not come back is still caught. All nine seeds pass.

**Second reading.** Another model read the change. It adds a demand within the same patience, and removes none.
