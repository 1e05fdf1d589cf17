# Refills filled a backup's line, and its own receipts and chunks waited behind them

**Found by** a model tester of the core, with the three scripts below. The first two came with 6db2d2c. The release has the third.

| Script, at 4 Mbit/s | Before | After, one run |
| --- | --- | --- |
| `refills-keep-admits-from-backups.py` | 126 of 171 admits lost, up to 7.7 s old | 0 of 165 |
| `refills-starve-restore.py` | 0.7 MB of log took 54 to 58 s (7 to 8 s in the release) | 6 s |
| `refill-fences-clean-stop.py` | A fence after a clean stop | No fence, ready in 4 s |

**Cause.** The best line paces a refill, and the slower backup was sent up to 4 MiB at once. That is 8 s of its line, from each edge that it backs up. The receipts and chunks
for its own log come over the same connections. After 2 s it took its backups for absent and shipped nothing, or took a fetch for stuck.

**Fix.**
- A stream that is behind has a window of its own (`backup/backlog.go`). It begins at 64 KiB, and grows while the line's queue is under 200 ms. The rest waits in the tail.
- An edge ships to a backup that seems absent, within the same limits. Late receipts say nothing of the way out.

**Options set aside, by reasoning.**
- One window for all traffic would hold up a burst of admits for some round trips.
- The window that paces a compaction allows 20 ms of queue. A busy machine's jitter keeps that shut, and a stream that was behind might never catch up.
- A queue of their own for receipts would not help: the bytes ahead of them are already in the socket.

**Tests.** `TestARefillMakesNoLongQueueOnTheSlowerLine` (a wait of 8.6 s without the fix) and `TestAdmitsReachBackupsWhoseReceiptsAreHeldUp` (`lost` without it).

**Cost.** A stream that is behind needs a few round trips to reach full speed. Up to 4 MiB is sent towards a backup that has died.

**What is left.** A fetch still counts as stuck after 2 s without a chunk. By arithmetic, two refills at their least window take that long on a line under about 0.7 Mbit/s.
