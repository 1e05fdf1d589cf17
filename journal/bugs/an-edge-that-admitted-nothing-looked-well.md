# An edge that admitted nothing looked well

A model tester found three cases: `healthz-passes-while-every-path-awaits-a-steward`, `healthz-passes-after-the-horizon` and `status-hides-an-edge-that-is-out-of-memory`.
Every request for 1 kbps was turned down, while `/healthz` gave 200 and `headroom_admits_nothing` had no cause.

**Cause.** The hindrance came from a list of its own, which knew of accounts and fences, and not of paths, horizons or memory.

**Fix.** `Share.Bars` and `Desk.MemoryFull` are the tests that admission uses, and the view now counts paths with the same two. That also found two more cases: every path is down, and a full log.
The metric has four more causes, `status` names a full memory, and so does a new alert.

`/healthz` fails only for the first two cases. With a full memory or log, or links that are down, a balancer that obeyed a 503 would keep away the renewals that still work and the releases that make room.

**Cost.** Three more passes over an edge's paths for each look at its health, which was not measured. `status` sees a full memory of an edge that it does not ask only from feature version 7.

**Tests.** `TestAnEdgeCountsThePathsOnWhichItsQuotaHasLapsed`, `TestAnEdgeCountsThePathsThatAreDown`, `TestAnEdgeSaysWhenItsMemoryIsFull`, `TestAnEdgeThatAdmitsNothingIsHealthyOnlyIfCallersMustStillReachIt`.
