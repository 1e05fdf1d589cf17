# Snapshots piled up for a hung disk

**Found by** a model tester.

**How it showed.** A steward machine whose disk hung went from 69 to 400 MiB in 320 s.

**Cause.** It still answered heartbeats, so its leader sent one snapshot after another. Each waited for the disk in memory.

**Fix.** A member drops a snapshot while the last is unsaved, as if the network had lost it.

**Cost.** A mended member may wait for the leader's next try.

**Test.** `TestSnapshotsDoNotPileUpForAHungDisk`.
