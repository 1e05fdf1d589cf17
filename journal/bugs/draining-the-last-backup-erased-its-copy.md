# Draining an edge's last backup erased the only copy of its log

**Found by** a model tester, with `drained-backup-erases-only-copy.py` and a fuzzer of operators' commands.

**How it showed.** In a cluster of two, `apply` took one edge out of the file. It drained and ran on. The other then lost its disk, and 100 of 100 reservations that had been copied before the drain gave `data_loss`.

**Cause.** An edge lets a former backup erase its copy once every present backup has all of it. That is true of no backups.

**Fix.** An edge with no backups lets none erase (`hearFormerCopy`). `retire` had waited for that erasure. It now asks such an edge whether it has still to read the copy (`goesOnAlone`). The script restores 100 of 100, and `retire` ends at once.

**Cost.** The copy gets no new records. So a lost disk brings back what was released since the drain as `unconfirmed`, as with any backup that was away.
A draining node that is stopped before it is retired exits with 4, since it has the last copy. `retire` needs the remaining edge to answer.

**Tests.** `TestADrainingBackupKeepsTheOnlyCopyOfALog` and `TestAKeeperIsRetiredWithTheOnlyCopyOnceItsOwnerLacksNothing` were seen to fail without the fix.
