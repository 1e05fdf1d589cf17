# A search failed between gateways of two releases

**Found by** a model tester.

**How it showed.** A search's second page gave `invalid_argument` if it went to a gateway of the other release.

**Cause.** The time that an edge has spent was put in the middle of every page token.

**Fix.** It comes last, and only in a token that points into an edge's own pages. A gateway of 0.7.0 hands it on to the edge, which now ignores it.

**Cost.** That needs the nodes to be upgraded before the gateways, as Rx does.

**Tests.** `TestASearchSharesItsTokensWithGatewaysOfTheLastRelease` and `TestASearchGoesOnAtAGatewayOfTheLastRelease`.
