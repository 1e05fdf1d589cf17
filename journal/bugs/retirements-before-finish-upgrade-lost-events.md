# Retirements before `finish-upgrade` lost events unnoticed

**Found by** models that reviewed the export.

**How it showed.** Below feature version 6, `retire` waited for no export. Below 7, `--once` exited with 0 after an edge had been given up with its last events.

**Cause.** Where a format could not hold the answer, no answer passed for a good one.

**Fix.** Below 6, `retire` refuses an edge unless every export is given up. The command and the node that it calls both check, since either may be of 0.7.0.
From 7, the plan records that a retirement did wait. The directory lists every other retired edge as abandoned, also after the upgrade, and says that it lists them. If a node of 0.7.0 does not, each edge that has left counts as abandoned.
A directory that a client saved had dropped the list, and now keeps it.

**Considered.** Refusing `--disk-lost` below 7. But `finish-upgrade` needs every node, so a dead one must be retired first.

**Cost.** Below 6, a cluster with no export needs a flag. Retirements below 7 fail one `--once` even if they did wait, and one more after the upgrade if a node of 0.7.0 told of them first. The plan and the directory each have one more field.

**Tests.** `TestNoEdgeIsRetiredBeforeExportsCanReportUnlessAllAreGivenUp`, `TestARetirementThatRecordedNothingCountsAsAbandonedEvenAfterTheUpgrade` and `TestOneRunFailsForARetirementThatAnOlderNodeSaysNothingOf`.
