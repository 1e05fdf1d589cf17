# Events read as gone after a full disk was freed

**Found by** a model tester.

**How it showed.** An export skipped 125,823 events that both backups had, and that the edge served again 32 s later.

**Cause.** Nothing asked the backups when room returned.

**Fix.** A row that gave up volumes asks as soon as it has room for one, and readers wait from that moment. While the disk is still full they are told `NOT_KEPT`.

**Cost.** One inventory. A log looks at a full disk twice a second, since an idle one would not learn of the room.

**Test.** `TestVolumesThatGaveWayReturnAsSoonAsThereIsRoom` and `TestAnIdleLogSeesThatAFullDiskHasRoomAgain`.
