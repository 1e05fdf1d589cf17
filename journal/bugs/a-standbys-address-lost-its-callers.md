# A standby's address lost its edge's callers

**Found by** two model testers, on real processes.

**How it showed.** With a standby's `api` on loopback, a gateway with TLS refused every call to its edge. With `0.0.0.0`, or the edge's own address, all looked well until the first takeover. Then no gateway or command could find the leader.

**Cause.** An `api` was checked only as a place to listen. For a pair it is also how callers find the other half.

**Fix.** `init` and `apply` refuse a pair with only one half on loopback, a standby at `0.0.0.0` beside an edge with a real address, and a half that shares a real address with any node. `check` warns of them. `apply` judges the plan that it would make, so an address that the file leaves out counts too.

The parser lets them pass, and `apply` refuses only a fault that is new. So a cluster that has one still opens, and can be changed.

**Cost.** None. Such a cluster keeps its fault until the address is mended, and only `check` names it.

**Test.** `TestOnlyARunningPairMayKeepAddressesThatLoseItsCallers`.
