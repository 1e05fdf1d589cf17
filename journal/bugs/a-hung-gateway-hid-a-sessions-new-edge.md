# A hung gateway hid a session's new edge

**Found by** a model tester, by reading [an earlier fix](sessions-clung-to-a-dead-edge.md): `hung-gateway-keeps-a-session-from-its-new-edge`. No release has it.

**How it showed.** Four Python boxes had two gateways, of which one hung. Their edge was dead, and their subscriber had gone to another. All four stopped, although the good gateway reached the new edge.

**Cause.** Each failure changed both the address and the edge. So the good gateway was always asked for the dead edge, and the hung one for the new. TypeScript did the same.

**Fix.** A session tries an edge once for each address before it turns to the other.

**Cost.** With two addresses, a session reaches its new edge one try later.

**Test.** `TestASessionFollowsItsSubscriberAlthoughOneOfTwoGatewaysHangs`. The Go client passed it before.
