# A regain was booked on a link that nobody had named

**Found by** a model tester, on real processes (`regain-lands-on-reused-link.py`). [An earlier fix](a-regain-undid-a-modify.md) caused it.

**How it showed.** A restored reservation was moved to link b, and lapsed there. One `apply` removed b, and the next gave its number to a new link z. The holder's regain named link a, and was admitted on z. In between it gave `invalid_argument`.

**Cause.** The last terms keep link numbers, and a regain took whatever had those numbers by then.

**Fix** (`presentNames` in `edge/lastterms.go`). A number counts only while its link is on the edge's paths and has had the name that the terms give it. Otherwise the regain keeps its own route, with the last rate and group.
It gives `unavailable` while the plan may be old.

**Test.** Two stories of `TestARegainTakesTheLastModifysLinkOnlyWhileThatIsThere` fail without it. The third guards a rename.

**Cost.** None.

**What is left.** A new link that gets both the number and the name of a removed one passes for it, since events do not count a number's reuses (`TestKnownIssueARegainTakesANewLinkWithTheNameAndNumberOfARemovedOne`).
