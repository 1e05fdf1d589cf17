# A search blamed edges for its own stall

**Found by** `TestASearchOfTenThousandEdgesLeavesFewConnections`, which failed in CI.

**How it showed.** A search named a few sound edges as unanswered. With twelve copies of the package's tests on four cores, 5 of 12 runs failed.

**Cause.** We had guessed at the limit of 3 s. Printing each edge's error showed that for only one edge of nine.
For the other eight, the gateway had stalled for 0.6 s between its dial and its first call, and then took the new connection for silent. No edge got a second try.

**Fix** (`uplink/watch.go`, `client/search.go`). A connection's first call waits for the dial however late it comes. That helps every call through a gateway. A search also tries each edge again, for 1 s. The test that failed is unchanged.

**Cost.** A silent edge holds a search up for 4 s, where it took 3.

**Test.** `TestTheFirstCallWaitsForTheDialHoweverLateItComes` and `TestASearchGivesAnEdgeASecondTry` fail without it.
