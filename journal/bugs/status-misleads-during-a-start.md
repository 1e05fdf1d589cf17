# `status` misled while a new folder waited

**Found by** a model tester of [the wait for a closed copy](closed-copy-a-moment-late.md), on real processes.

**How it showed.** During that wait, `status` advised `attest`, and did not say that this gives up the close: the edge is then fenced, and its events are lost. `status EDGE` said "Renewals go on" of an edge that renewed nothing yet.

**Cause.** The advice was written for a rebooted disk, for which `attest` costs nothing. The other sentence did not look at whether the edge was ready.

**Fix.** The advice and the question that `attest` asks both name the cost. An edge that is not ready says that renewals go on once it is.

**Tests.** `TestTheAdviceToAttestAnEdgeNamesItsCost` and `TestStatusSaysThatRenewalsGoOnOnlyOfAnEdgeThatIsReady` fail without the fix.
