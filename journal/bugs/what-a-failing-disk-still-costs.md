# What a failing disk still costs

**Found by** models, while they fixed and tested the handling of disks. These are open. No fix was tried, except where one is linked.

| What happens | Cause | A fix would take | `TestKnownIssue`… or case |
| --- | --- | --- | --- |
| A restart on a full disk loses events. | [Reservations get the last room](a-compaction-dropped-events-that-no-volume-had.md), and the events wait in memory. | Room that is set aside for a volume beforehand | `ARestartOnAFullDiskLosesEvents` |
| Events from before the last 1,024 starts are not kept. | [Each base lists the streams](many-restarts-hid-older-events.md), within a fixed margin. | Counting that list in a compaction's room | `EventsFromBeforeTheLast1024StartsAreNotKept` |
| A flipped bit in an older volume's label goes unnoticed. | [Labels have a checksum](a-flipped-bit-in-a-label-skipped-events.md) only from feature version 7. | Comparing each with a backup's, and writing it anew | `AFlippedBitChangesAVolumeFromBeforeFinishUpgrade` |
| A backup's corrupt copy is given up whole. | Only the edge's own log is salvaged. | A copy that may be lent, but vouches for nothing | `ACorruptCopyIsGivenUpWhole` |
| A full disk deletes the sound part of a corrupt log. | The new log needs its room, so it is in memory alone until that is saved. | Deleting only what the sound part does not need, or waiting for room | `AFullDiskDeletesTheSoundPartOfACorruptLog` |
| A stop exits with 4 beside a volume that never reads, even once that was fetched again. 0.7.0 exited with 0, whether or not it was. | Without its label, nothing says which events it had. | A list of the volumes outside them | `bad-block-in-a-volume-fails-every-stop` |
| A log's files that are written back in place, without their times, pass for the trusted disk. A link of 1,000 Mbps had 1,500. | That looks like the node's own writes. | None is known. | `segments-restored-in-place-pass-for-trusted` |
