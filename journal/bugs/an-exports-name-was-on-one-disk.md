# An export's name could be on one disk alone

**Found by** a model, while it fixed the export.

**How it showed.** An edge confirmed a new export's report and lost its disk, and `retire` did not wait for that export. `retire` also took a silent node for one that knew no export.

**Cause.** Names spread only in the background, and only from the oldest nodes.

**Fix.** An edge confirms a new name only once another node has it, and otherwise the export warns and tries again. `retire` waits while most of the nodes that keep the names are silent.

**Cost.** Three questions for each name after each start, from feature version 7. A retirement among mostly dark nodes needs `--abandon-export further-exports`.

**Test.** `TestAReportSucceedsOnlyOnceAnotherNodeHasTheName` and `TestNoEdgeIsRetiredWhileMostWhoKnowTheExportsAreSilent`.
