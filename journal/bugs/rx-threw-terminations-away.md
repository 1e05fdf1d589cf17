# A gateway that woke or stopped threw terminations away

**Found by** a model tester.

**How it showed.** After a pause of 6.5 s, or a clean stop beside a dead edge, 20 of 20 ended calls stayed booked.

**Cause.** After a freeze the gateway closed the connection unread. At a stop its only reader waited for the requests under way, and then refused all that came, terminations too.

**Fix.** Both now leave in one way: the gateway asks the peer to disconnect, and carries out terminations until the answer. A stopping gateway serves until all is answered, for 4 s at most. A failed write no longer closes a socket that has input left.

**Cost.** A stop beside a dead edge can take 8 s in place of 5.

**Tests.** `TestAGatewayThatIsStoppingCarriesOutEveryTermination`, `TestAGatewayThatWakesCarriesOutTerminationsAndNoUpdate`.
