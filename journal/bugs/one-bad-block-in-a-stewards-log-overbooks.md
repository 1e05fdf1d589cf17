# One bad block in a steward's log overbooks

**Found by** a model tester, on real processes of 9f70c727. **It is open.**

**How it showed.** One member of three had zeros in the last written block of its replica's log. It reported no damage, and elected a leader with a member that lagged. 1.2 Gbps were admitted on 1 Gbps, in 6 runs of 6.

**Cause.** Only an edge's log is written twice and has a receipt. A replica's seal lies in the same block as the frames that it vouches for, so the loss passes for a torn end.

**To try.** A [draft](../unfinished-fixes.md) gives the plan's, the replicas' and the bars' logs the same guard.

**Test.** `one-bad-block-in-a-stewards-log-overbooks`.
