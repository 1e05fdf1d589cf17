# A rehearsal took a waiting edge for empty

**Found by** a model tester, on real processes of f3e7481d.

**How it showed.** An edge waited for its backup. `apply` rerouted its path unasked, and 12 of its 16 reservations were stranded.

**Cause.** An edge with no run answered `GetUse` with an empty page. Likewise, restored reservations that no quota covers were rehearsed with no bandwidth.

**Fix.** Such an edge gives an error, and counts as unheard for every warning. `apply` also asks before it alters a path whose reservations are all unconfirmed. The first form of this stopped `refound`, which asks the same of edges that wait for it. That now takes the operator's word for them, as for silent ones.

**Cost.** None. An edge that still runs 0.7.0 answers as before.

**Test.** `TestAnEdgeWithNoRunDoesNotSayThatItIsEmpty` and `TestApplyTakesNothingUnknownForHarmless`.
