# A restarted Rx gateway forgot a dead edge's calls, and its own debts

**Found by** a model tester.

**How it showed.** After each gateway was restarted in turn, `fence end` aborted none of 9 calls. Terminations that waited for their edge were lost, and kept 90% of a link.

**Cause.** Both were only in memory, and a dead edge cannot be listed.

**Fix.** The gateway appends its sessions to a file, and syncs that before an answer that leaves a debt. What it reads back ends no call without the edge's or the stewards' word. See [the design](../rx-acts-on-the-edges-record.md).

**Cost.** Listing 100,000 sessions took 2.0 s of processor time and 260 MiB, against 1.2 s and 231 MiB, in one run each on a busy machine. A crash loses what the gateway saw in its last 200 ms.

**Tests.** `TestARestartedGatewayAbortsADeadEdgesCallsOnceItsQuotaIsFreed`, `TestARestartedGatewayStillOwesItsReleases`, `TestARestartedGatewayNoticesWhatAnEdgeHasLost`.
