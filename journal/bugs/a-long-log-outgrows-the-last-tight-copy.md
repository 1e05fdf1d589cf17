# A log that grew beside a roomy backup outgrew the tight one

This bug is open. A fix was tried, and undone.

**Found by** a model tester, with `roomy-backup-dies-beside-a-long-log.py`.

**How it shows.** One backup was roomy and one was tight, and both kept up through 70,000 renewals. The roomy one died. The other's copy stopped within 100,000 more, and a lost disk then took 100 of 100 admits, although the reservations fit its disk.

**Cause.** One roomy backup lifts the [allowance](uneven-regions-wedge-copies.md). When that one dies, the tight copy may have no room for the old log and a new base together. A stopped copy begins again only once another backup has all that it holds.

## The attempt

1. Once a growing log left room for no more than the tables, the edge compacted it at once, without events.
2. A copy that had a trim among its waiting frames got an advance from the room that is kept for quiet logs.

The script then restored 100 of 100 admits with 60,000, 75,000 and 88,000 renewals in its middle phase, and none with 94,000. A model tester showed two new bugs on real processes:

- **The last copy stopped sooner** (`crowded-backup-never-sees-the-trim.py`). The edge began a compaction that only an advance could take. A node with six copies lets 4 MiB wait for each, so the trim of a 5 MB base never came.
  The copy stopped 1,000 renewals after the death, and a lost disk took 100 of 100 admits. Without the attempt they are restored, unless 30,000 more renewals come first.
- **A crash took all 90,100 events off the disk** beside a running roomy backup (`crash-beside-a-tight-backup-drops-all-events.py`). That one is unheard in the first milliseconds of a start, and one expiry then began the compaction.

The edge knows neither a backup's free space nor how much may wait there, so it cannot tell whether such a compaction will save a copy or stop it. Both parts were undone. A fix needs the backup to promise the room first.

**Weighed, and not built.** Keeping to the tighter backup at all times would let one small disk cost events in plain use. Erasing the last running copy so that it can begin again [has lost data](stopped-copy-erased-too-soon.md).

**Tests.** `TestKnownIssueALogThatGrewBesideARoomyBackupOutgrowsTheTightOne`, and `TestKnownIssueACopyThatHadStoppedStaysSoOnceTheOtherBackupDies` for a copy that runs out of room before the death.
