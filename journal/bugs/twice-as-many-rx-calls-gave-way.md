# Twice as many Rx calls gave way as had to

**Found by** the model that was fixing Rx, while it checked that updates still work on a lowered link.

**How it showed.** Nine calls of 10 Mbps were on two links, one for each direction. Both were lowered to 40 Mbps, and eight or all nine calls were refused their renewal.

**Cause.** A renewal is one atomic batch, which stops at the first refusal. So the second direction's link never counted the calls that the first had refused, and chose others.

**Fix.** After a refusal upward, the gateway asks once more with the directions exchanged. Five calls then gave way, and four went on. Other callers that renew in atomic batches should meet the same; that was not tried.

**Cost.** One more call to the edge for each refused renewal.

**Test.** `TestOneCallGivesWayForTheLinksOfBothDirections`.
