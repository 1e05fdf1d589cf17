# Rx asked a cut-off edge for more time than it could give

**Found by** a model tester.

**How it showed.** After a raise of `max_ttl` that a cut-off edge had not heard of, all of its calls got 5012. The tester also suspected the same of an edge that is cut off beyond its lease.

**Cause.** The gateway asked for the ttl that its own directory allowed, and never for less.

**Fix.** After such an error it asks the edge for its own `max_ttl`. A new call that is rejected as cut off is tried with half the ttl, down to a minute.

**Cost.** Those calls get a shorter lifetime, which the answer states.

**Tests.** `TestAnEdgeWithALowerMaxTTLAdmitsAndRenewsForThat`, `TestAnEdgeThatIsCutOffAdmitsForTheTimeThatItMayPromise`.
