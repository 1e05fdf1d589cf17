# A reroute overlooked an edge that had just died

**Found by** a model tester, on real processes of f3e7481d.

**How it showed.** Five seconds after a crash, `apply` moved a healthy edge's path onto the dead one's link unasked. That stranded 13 or 14 of 16 reservations.

**Cause.** The dead edge's quota was neither reported as use nor frozen yet, so it counted as free.

**Fix.** `apply` asks before it moves reservations to a link that an unheard edge may hold, and a dry run no longer says that they fit.

**Cost.** It also asks when that edge holds little.

**Test.** `TestApplyTakesNothingUnknownForHarmless`.
