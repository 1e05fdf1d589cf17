# A stop wrote over the copies while their merge was unsaved

**Found by** chaos seed 43028471 on 1469219a, as `copy-erased`. It was not shown on real processes, and no tester has tried the fix.

**How it showed.** An edge's disk died. The edge merged a backup's late copy, could not save that, and was stopped. Both backups then dropped their copies for a shipment that ended before the merge. The rest was on its way, so reservations were lost only if the stop was cut short too.

**Cause.** A close abandons the intake, which is what [keeps the copies until the merge is saved](twin-cleared-before-the-merge-is-saved.md). A closed run goes by the ancestry in memory, so it cleared both backups. Their streams began at an old base, whose trim erased the copy.

**Fix.** If a close abandons an intake, no stream begins at an earlier base. The close refills such a backup, as it does when it has no base in memory. The trim then follows the whole book, merge included. Old bases serve again once the disk has saved the closed log.

**Tests.** `TestAStopThatIsCutShortKeepsACopyWhoseMergeIsUnsaved` loses a reservation without the fix. `TestAStopHandsOnAnUnsavedMerge` checks that such a stop still hands over, from a dead disk too. Its late backup gets no copy if old bases never serve again. The seed passes.

**Cost.** A stop during an intake restates the book once more. If the disk is dead too, a backup that first answers after the close record keeps its old copy. If no backup gets the closed log, the stop says to keep the folder.

**Wrong guess.** The first plan was to clear no backup until the edge's own disk had the merge. A dead disk would then hand over nothing, and all that the new incarnation had admitted would go with it.

**A long merge waits for a dead disk.** A merge pauses while 256 KB of records wait for the disk, so a long one does not end while the disk is dead. The edge answers `unavailable` then in any case, and the pause bounds its memory.
The backup keeps its copy. `TestALongMergeThatADeadDiskHoldsUpLosesNothing` shows that all 5,000 reservations are restored once the disk heals, or the machine is stopped and replaced. Nothing was changed.
