# One tenant's batch stalled the edge

**Found by** a model tester.

**How it showed.** Atomic batches of changes to a reservation on 64 links raised another tenant's median to 62 ms.

**Cause.** Limits, turns and rations counted operations. The first guess was a quadratic search of routes, but a profile showed work that is linear in links, class limits and options: 20 ms for one batch.

**Fix.** A tenant's atomic batch may weigh 8,192 links and limits. Turns and rations go by an estimate of the same count. The median was then 1.0 ms, in one run, in which those batches are refused.

**Cost.** A larger batch gets `invalid_argument`. While tenants contend, one that has had routes of over 16 links and limits gets fewer operations a second, until the edge restarts.

**Tests.** `TestATenantsAtomicBatchIsLimitedByItsWork`, `TestATenantsCostlyOperationsGoToTheNodeInSmallerPieces`.
