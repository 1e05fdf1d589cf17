# A route by `links` was bound by an uplink that it did not cross

**Found by** a model tester, on real processes of f3e7481d. Callers booked a core link alone, at edges whose uplinks were 96% reserved. 2% were rejected, with the core at 89% to 93%.

**Cause.** A steward deals an edge no more of a link than the other links of its paths can carry. That takes every route for a whole path. Reservations on a removed or rerouted path were miscounted too.

**Fix.** The edge tells the steward while any of its demand for a link lies on no path of the plan, and the bound is then lifted. That lasts `max_ttl + lease` from the last such request, start or change of plan.
Leaving every edge some slack above the bound would need no message, but would strand slack at each full uplink.

**Cost.** `Signal.OffPath` is new in feature version 7. An edge whose callers give `links` may hold slack that it cannot spend. The very first such request can still be rejected once.

**Test.** `TestARouteByLinksIsNotBoundByTheOtherLinksOfThePaths`. The tester's case now has no false reject in 541.
