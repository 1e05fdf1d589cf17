# Rx missed a `fence end`, or heard of it late

**Found by** a model tester.

**How it showed.** With a tenant's token, as the manual sets it up, no call was aborted, and a link reached 180%. After a power loss the aborts came 20 s late.

**Cause.** The gateway read the status, which refuses tenants. And it asked only once the edge's watch had failed, which takes 20 s on a silent connection.

**Fix.** `DirectoryService.GetLosses` tells any token which edges have been forfeited. A gateway with calls asks every 5 s, and turns to another node after a second of silence.

**Cost.** One round of questions to the stewards every 5 s for each gateway, not measured. A tenant learns which edges are dead and hold nothing, and which links of draining edges are down.

**Tests.** `TestARestartedGatewayWithATenantsTokenAbortsADeadEdgesCalls`, `TestADeadEdgesCallsAreAbortedOnlyOnceItsQuotaIsFreed`.
