# A passing error erased older events

**Found by** a model tester, by reading the code.

**How it showed.** Reads failed for 2 s in a cluster of one while a reader lagged, and 6,933 of 12,000 events were gone for good.

**Cause.** Three things took an error for a fact.

- A volume whose read failed was erased as damaged. A reader with no cursor then went on to the next, and so erased them all.
- A start that failed to read a volume's label gave its place to the next volume.
- While the log could make no segment, for want of a file descriptor say, it counted none of the disk as free. The volumes then gave way to it, at 64 a second.

The log also looked at the disk only when it took a segment. So on an idle edge that backs up a busy one, the volumes could take all that was free, and not half.

**Fix** (`shelf/unread.go`, `wal/space.go`, `wal/volumes.go`). A volume that fails to read is left alone and tried ever less often, and is fetched from another node meanwhile.
Only a full disk or quota makes volumes give way. The logs look at the disk after each change to a volume.

Keeping such a volume listed would have been shorter, but one bad sector would then hold a reader up for two hours, although a backup has the events.

**Test.** `TestAPassingReadErrorCostsNoVolume`, `TestAStartThatFailsToReadTheVolumesWritesOverNone`, `TestAVolumeThatFailsToReadMayReadLater`, `TestOnlyAFullDiskAsksVolumesToGiveWay` and `TestAnIdleLogSeesTheSpaceThatVolumesTake` fail without it.
