# A restored call lapses beside another edge's cushion (open)

**Found by** chaos, in seed 824000193, and diagnosed by a model tester from its trace.

**How it showed.** Two edges broke, and their fences left 2,116 kbps of a link of 40,000. One emergency call of 1,000 kbps renewed, and the second lapsed. Just after that, a viewer renewed.

**Cause.** The viewers' edge kept its cushion of 400 kbps, which the policy counts as used and never takes back. That left the call 716 kbps. No lesser class renewed while the call lived, so the order of classes held, and the start had no part in it. The checker counts cushions as room, and so called it `wrong-way`.

**Fix.** Not tried. A cushion could give way to restored use of its class, but a new emergency call at that edge would then be rejected. The checker was left as it is, so such a seed still fails.

**Test.** `TestKnownIssueARestoredCallLapsesBesideAnotherEdgesCushion`.
