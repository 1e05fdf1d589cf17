# A fibre cut hung up Rx calls during an election

**Found by** a model tester. All 20 calls were aborted beside an empty protection, whose steward had just lost its leader.

**Cause.** An edge calls a reservation stranded after a second, whatever the reason, and the gateway aborted it at once.

**Fix.** The gateway asks for the move, with an extension of 1 ms. If the edge lacks only a steward's answer, it asks again for up to 5 s.
The same tester read that such checks could take all of an edge's 2,048 places, so that peers got 3004. They now queue for half of them.

**Cost.** If that steward stays away, calls that do not fit run unreserved for 5 s longer.

**Tests.** `TestAStrandedCallWaitsOutAnElection` and `TestAGatewaysOwnChecksCrowdOutNoPeer`.
