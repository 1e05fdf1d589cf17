# Refused events stalled every edge's export

**Found by** a model's review of the design.

**How it showed.** Seventeen full pages that a webhook kept refusing would leave no room for any other edge.

**Cause.** A page held its share of the bound on encoded events through all its retries.

**Fix.** It holds that for one attempt. A stream's refusal no longer closes the shared connection either.

**Cost.** A page is encoded again for each attempt.

**Tests.** `TestRefusedEventsHoldUpNoOtherEdge`.
