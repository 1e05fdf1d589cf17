# A change left an edge with no backup that worked

**Found by** a model tester, on real processes.

**How it showed.** A change of regions replaced both backups of an edge with 300,000 reservations, and a disk that was lost a second later took 45 to 83 admits. After the removal of one of five running edges, beside 30 that were not installed, it took all 10 of the last 15 s.

**Cause.** A backup got nothing from the moment that the plan dropped it. And nodes that did not run had used up the six places on each that did, which ranked ahead of having a backup that runs.

**Fix.** An edge feeds a dropped backup until one of the plan's is caught up. A running edge always gets a running backup if there is one, in place of a silent one if need be. `status` names an edge that has none.

**Cost.** Up to four streams during a change. A node may back up more than six edges. A dropped backup that still runs 0.7.0 takes nothing, as before.

**Test.** `TestADroppedBackupStaysListedAndIsFedUntilAnotherHasAsMuch`, `TestARunningEdgeKeepsARunningBackupBesideManyThatAreNotInstalled` and `TestStatusNamesAnEdgeWithNoBackupThatRuns`.
