# A new backup passed for a full one

**Found by** a model tester, on real processes.

**How it showed.** An edge and one backup lost their disks together. The edge fetched its older events from the other backup at once, but the new one got them only after 30 s. A second such loss in that time took 19,500 of 71,500 admits' events. `status` did say that the backup was behind.

**Cause.** The new backup had all that the edge had at first, and so counted as current. Older volumes that a current backup lacks are taken to have given way on its disk, and are not offered again.

**Fix.** A volume that the edge fetches ends that assumption about its other peers. The same run then had both backups caught up at its first look, 6 s after the edge was ready.

**Cost.** One more offer to a backup that really is full.

**Test.** `TestABackupIsOfferedWhatItsEdgeFetchesAfterBothHaveLostTheirDisks`.
