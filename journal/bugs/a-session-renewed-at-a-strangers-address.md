# A session renewed at another edge's address

**Found by** a model tester, by reading: `session-renews-at-the-edge-that-took-its-standbys-address`.

**How it showed.** A Python or TypeScript box had two addresses, and named its subscriber. The second address had passed to another edge. After one restart of its own edge, the box renewed at the other for good. It said that it played, and its own links had nothing booked. A box that named its edge stayed at that address too, and stopped.

**Cause.** Two fixes met. [One](a-client-followed-an-address-to-another-edge.md) learns the edge only if the caller names nothing. [The other](routine-changes-ended-soft-sessions.md) takes `WRONG_EDGE` for a move of the subscriber, and repeats the renewal with no header. Any edge takes that.

**Fix.** Such a client notes which edge has first answered it directly. After `WRONG_EDGE` it asks whether the address is still that edge's, and goes on to the other address if not. A renewal that leaves the subscriber out names that edge.

Going on to the other address after every `WRONG_EDGE` would have needed no name. But a moved subscriber's renewals would then have alternated between a leader that refuses the header and a standby that may hang. Learning before the first call would have shut out the callers of two gateways while the edge's own node is dead.

**Cost.** A client with two addresses and a subscriber makes one more call at first, and one more for each `WRONG_EDGE`.

**Test.** `TestAClientThatNamesItsSubscriberReturnsFromAnAddressThatIsAnotherEdgesNow`. The Go client passed it before.
