# A crowd at a small link starved other edges of a wide one

**Found by** a model tester, on real processes of 0.9.0.

**How it showed.** Some edges had a crowd for a path over a wide link and a small one. Viewers at other edges used only the wide link, which was not thin and was 80% to 93% full. Half to all of their requests were rejected.

**Cause.** An edge fetched quota on every link of a path, for each hint and for the retry of each rejected request, although the small link could serve few of them. The steward served those before any edge's band.
A ratchet made it worse. An edge's retries could keep whatever slack it had in hand, and its band was then topped up above that.

**Fix.** There is one rule at each end. With only the edges upgraded, both cases have no rejects. With only the stewards, the hints cost none and the crowd 15 of 131.

- A link is *swamped* if it has no room for a request beside the edge's retries and hints. The path's other links then keep nothing for that request or hint.
- The steward leaves the other edges [the slack for their ordinary requests](../ordinary-requests-first.md) before it serves hints, or more than one retry of an edge.

Slack is also no longer guarded for a request that this link did not turn away, or that was told that the link is full. Each such guard rejected a first try for certain.

**Cost.** A retry that a swamped link does admit may find too little on another link, and need a third try. Hints get at most half of what is free on a link that is not thin, if its edges need the rest.

**A wrong first try.** A retry counted as swamped by its own hold, so a large request never got both of its links at once. `TestCallersThatKeepRetryingAreAllServedInTurn` caught that, and a retry is now never swamped.
A second model tester found that one huge hint for an uplink then spoilt the hints and retries of other callers, whose slack on it was in hand. A link now counts as swamped only for a request that lacks slack there.
`TestAHugeHintForOneLinkSpoilsNoHintThatLacksSlackOnAnother` shows that.
That left the default, since an untrusted edge's uplink is lean and lacks the slack too. So a hint or a hold that could not fit even by itself no longer counts as ahead of one that can.
`TestAHintThatCannotFitSpoilsNoHintThatLacksSlackOnBothLinks` and `TestARequestThatCannotFitSwampsOnlyOthersThatCannot` show that.

**What stays open.** A second model tester showed that a quiet edge beside busy ones is ready for only one request, so that the second of two that come together is rejected. The steward learns clumps from all of a link's edges together.

**Tests.** `TestACrowdAtASmallLinkStarvesNoOtherEdgeOfAWideOne` and `TestHintsForAFullPathStarveNoOtherEdge` were the known issue's tests. The two cases on real processes now have 0 rejects in 118 and 134.
