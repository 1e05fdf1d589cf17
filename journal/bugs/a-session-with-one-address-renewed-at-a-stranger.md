# A session with one address renewed at another edge

**Found by** a model tester, from [another's lead](../trying-the-doors-at-their-limits.md#leads): `session-with-one-address-renews-at-a-stranger`. [The fix for two addresses](a-session-renewed-at-a-strangers-address.md) left it.

**How it showed.** A box had one address, and named its subscriber. Its edge moved, and another took the address. The box renewed there and said that it played, while its own links had nothing booked. All three clients did that.

**Cause.** After `WRONG_EDGE` a session leaves its subscriber out, in case that has moved. Any edge takes such a call. Python and TypeScript learned their edge's name only with two addresses. Go knew the name and did not send it. It also left the subscriber out when it asked who leads, and so adopted the other edge.

**Fix.** A call that leaves the subscriber out names the edge, with any number of addresses. The session then stops at its expiry.

A client with one address that names nothing still follows the address. Nothing says that its caller means one edge, and its renewals are booked where its next wish would be.

**Cost.** A Python or TypeScript client that names a subscriber at an edge's own address makes one more call at first, and one more for each `WRONG_EDGE`.

**Test.** `TestASessionRenewsNothingAtAnotherEdgeThatHasItsOnlyAddress` failed in all three languages without the fix.
