# A search failed between gateways of two releases

**Found by** a model tester.

**How it showed.** A search's second page gave `invalid_argument` if it went to a gateway of the other release.

**Cause.** The time that an edge has spent was put in the middle of every page token.

**Fix.** It comes last, and only in a token that points into an edge's own pages.

**Cost.** A gateway of 0.7.0 still refuses such a token. The caller must then begin again, as after an edge's restart. The changelog says so.

**Tests.** `TestASearchSharesItsTokensWithGatewaysOfTheLastRelease`.
