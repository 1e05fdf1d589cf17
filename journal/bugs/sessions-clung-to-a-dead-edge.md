# Sessions clung to a dead edge

**Found by** a model tester: `dead-edge-ends-sessions-of-moved-subscribers` and `gateway-as-second-address-unbooks-a-playing-session`.

**How it showed.** An edge died, and its subscribers were given to another. Sessions that played through a gateway stopped within a ttl, although those of 0.9.0 went on. And a session that went from a gateway to its edge's own address released its reservation while it played, and booked it again.

**Cause.** Both came with the fix that [keeps a renewal at its edge](routine-changes-ended-soft-sessions.md). A renewal never went anywhere else. And an answer that named no edge counted as one from another edge.

**Fix.** After a renewal has failed at the edge that a gateway named, the next goes to the subscriber's edge, and so on in turn. If that is another edge, only an admit counts, and the session then stays there. A session never releases while it plays, and only two names that differ show a move. Trying both edges in each renewal would have doubled the calls during an outage.

**Cost.** The reservation that is left behind stays until it expires.

**Test.** `TestASessionFollowsItsSubscriberAwayFromAnEdgeThatHasStopped` and `TestASessionKeepsItsReservationWhenAGatewayComesIntoItsPath`.
