# A compaction dropped events that no volume had

**Found by** a model tester.

**How it showed.** After a disk had been full for 5 s, a clean restart lost all 700 admits and releases. A log near `copy_size` lost its newest 10 or 20.

**Cause.** A compaction that was short of room cut events, and a volume was made only once 16,384 waited. One that had no room was dropped, and counted as saved.

**Fix.** Such a compaction asks for a volume as it begins, and ends only once that is synced. If the disk has no room for it, or saves none for a second, reservations still come first. The volume then waits in memory, and is saved as soon as it can be. A restart before that still loses those events, with a gap.

**Cost.** A full log's compaction may wait for one volume. It was not timed. On a full disk, events take up to three times their usual memory.

**Test.** `TestAFullLogDropsNoEventThatAVolumeLacks` and `TestEventsThatAFullDiskHadNoRoomForAreSavedOnceItHas`.
