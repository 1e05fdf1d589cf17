# A plan from the cluster's folder left a forgotten link unfenced

Found by a model tester of [the fix for forgotten links](a-forgotten-link-returned-unfenced.md), who followed the manual's steps for a fleet that was put back.
A link of the first steward had been forgotten since the snapshot. Once it was added again, one edge got 100 Mbps of it beside another's restored 80.

`refound` had the operator attest that nothing was in use there. It did not refuse, since edges that wait for their home list no reservations.
The survivors left out each charge that their own plan would fence anyway. But this refounding carries a newer plan from the folder, which they did not have yet. The other stewards are refounded once that has spread, and so were sound.

**Fix.** A refounding that carries a plan sends it to the nodes that have books, and asks again which charges it overlooks. That covers retired edges too.

**Cost.** One more question, with the whole plan, to each such node. The refounding fails, and can be repeated, if one falls silent between the two. What the old books charged stays frozen until their horizon, even if the operator's word was true.

**Test.** `TestARefoundingThatCarriesAPlanFencesTheLinkThatOnlyThatPlanHasForgotten`.
