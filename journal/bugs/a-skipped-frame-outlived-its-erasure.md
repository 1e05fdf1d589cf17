# A skipped frame outlived the erasure of its copy

**Found by** a model tester, by reading. A test on the store's simulated file system confirmed it. It was not run on real processes.

**How it showed.** A sync of a backup's copy failed on a full disk. The frame then had no room, and was dropped for the erasure that followed it. Seven small frames were saved, and after a restart the copy ended with a ninth frame, which was the tail of the dropped one.

**Cause.** A write that fails is repeated under the same piece names, which is sound only while the data is the same. `skip` changed the data. An old piece that lay just past the new end then passed for the next one.

**Fix** (`skip` in `wal/writer.go`). Dropping frames after a failure begins a new run, as a restart does, so no old piece follows a new one.

**Tests.** `TestAFrameThatFailedAndWasSkippedDoesNotFollowItsErasure` and `TestFaultsOnTopOfFaultsInACopyWithNoRoom` fail without it.

**Cost.** None. The format is unchanged.
