# A new leader called a link with room full

**Found by** a model tester, on real processes of f3e7481d. During elections, 184 of 500 requests with a `wait` got `LINK_FULL`, on a link that could not pass 87.5%.
Two Rx tests had met it before, and had been changed to take less of their link.

**Cause.** A leader counts all of an unheard edge's quota as used. That is right for what it may deal, but it also called the link full, and refused retries, by that guess. It did the same after an edge's check-in, and when a fence became quota.

**Fix.** Such an edge is awaited for 3 s. Meanwhile all that edges are told about fullness takes its quota for free, so a request gets `QUOTA_ON_ITS_WAY` and goes on waiting.
After that the edge counts as silent, and its quota is indeed out of reach.

**Cost.** If a sharer is dark at an election, a link that is full may say `QUOTA_ON_ITS_WAY` for 3 s.

**Tests.** `TestANewLeaderCallsNoLinkFullBeforeItsEdgesHaveReported` and `TestALinkIsCalledFullOnlyOnceAnUnheardEdgeHasHadItsTime`. The tester's case now admits all 500.
`TestACallOverAFullLinkIsRefused` and `TestACallAndItsUpgrade` take 97% and 99.6% of their link again.

**A second reading of the Rx tests.** `TestACallOverAFullLinkIsRefused` had come to ask for 264 kbps too much, and not for 1. It asks for 1 again.
