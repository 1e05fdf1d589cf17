# A disk that had been freed still lost events

**Found by** a model tester, on real processes.

**How it showed.** Seconds after the space came back, readers were told of gaps that the backups could fill. A clean restart then lost events that had just been served: 5,889 in one run.

**Cause.** There were four. An idle log never looked at the disk again. A little room made the edge forget that it did without volumes. A new volume could give way before a backup had fetched it. And its events then counted as saved, though only memory had them.

**Fix.** The edge's log looks at the disk each second. An offer that is declined for want of room is remembered. A volume that has just given way is lent from memory. Once there is room, the events that only memory has go into volumes again.

**Cost.** One `statfs` a second. After a full disk, some events may be in two volumes.

**Test.** `TestAnIdleLogNoticesSpaceThatIsFreed`, `TestAVolumeThatWasDeclinedIsAwaitedAsSoonAsThereIsRoom`, `TestAVolumeThatGivesWayAtOnceStillReachesABackup` and `TestEventsInMemoryWhoseVolumesGaveWayAreSavedOnceThereIsRoom`.
