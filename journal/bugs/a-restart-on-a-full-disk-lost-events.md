# A restart on a full disk lost events

**Found by** a model, while it fixed the handling of disks.

**How it showed.** After a compaction on a full disk and a restart, a reader was told of a gap, although both backups had room.

**Cause.** Reservations get the last room, so the events waited in memory. Backups fetched only volumes that the edge had on its disk.

**Fix.** The edge offers its backups a volume that it has no room for, and lends it from memory. Once one has synced it, the edge goes on to the next, and fetches them all when it has room again. A stop waits for that, or exits with 4.

**Cost.** While such a volume waits, a small question to each backup four times a second. No compaction waits for a backup.

**Left.** `TestEventsThatAFullDiskHadNoRoomForOutlastARestart`.

**Test.** A crash before a backup has the volume, or any restart while none can take it. No disk then has room, and an expiry cannot be refused.
