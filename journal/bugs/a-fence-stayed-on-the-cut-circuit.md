# A fence stayed on the cut circuit

**Found by** a model tester, on real processes.

**How it showed.** An edge lost its disk, and with it a film of 400 Mbps that only its fence held. Its circuit was then cut, and another edge booked all of the way round, which the film now took.

**Cause.** The room on the new links ended when the edge followed the plan, and an edge cannot move what it has forgotten.

**Fix.** The edge [counts its fences on its paths' former routes](../room-for-moved-traffic.md) with what it has yet to move. The plan's copy stays until they have ended.

**Cost.** A fence's idle slack is kept from new requests on the new links too. It needs feature version 9.

**Test.** `TestAFenceFollowsItsPathUntilItEnds`, with an outage and with a `protect` list.
