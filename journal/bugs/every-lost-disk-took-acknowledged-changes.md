# Every lost disk took acknowledged changes

**Found by** a model tester, on real processes.

**How it showed.** At 1,400 admits a second, a well-connected edge lost 7 to 56 of them with each disk, and up to 1,260 if its backups lost power too.

**Cause.** Frames gathered for 40 to 80 ms before they were sent, and a backup synced once a second.

**Fix.** A frame is queued for the backups as soon as it is synced, ahead of its answers, and a backup syncs it at once. No decision waits for the network. Sending it before the sync would be unsafe, since a process that resumes its run reuses an unsynced position. So what has not left the machine is still lost with it, and so is all that a cut-off edge does. No design removes that while such an edge may admit.

**Cost.** One message to each backup for each frame, in place of 12 to 25 a second, and up to one sync there, in place of one a second. A node that backs up two edges as busy as its own makes up to three times the syncs.

These are two runs each of `bench --scenario steady --edges 3 --rate 1400 --duration 15s`, on four cores and one disk of a busy machine. Syncs were not counted.

| | Backup messages a request | An edge's CPU | p99, ms | p99.9, ms |
| --- | --- | --- | --- | --- |
| Before | 0.065 | 33% and 39% | 5.4 and 6.9 | 8 and 11 |
| After | 2.5 | 59% and 55% | 7.1 and 6.9 | 16 and 15 |

**What is left.** On loopback, 8 lost disks at 1,400 admits a second still took 14 admits and 14 releases, at most one batch of 7 each, answered at the instant of the fault. Another 8, with the backups' power cut too, took none. A later pair of runs took none, and 14 with the backups' power cut. None was answered more than 1 ms before its fault, against a bound of 10.

**What it uncovered.** With small frames, a header could take a refill past half of its room unnoticed, and the stream then stopped for a lazy sync: see `TestARefillInSmallFramesDoesNotStopForALazySync`. Chaos had relied on the gathering to make its tails, and now cuts the edge off from its backups for up to 50 ms.

**Test.** `TestAConnectedEdgeThatLosesItsDiskAsItAnswersLosesNothing` and `TestEachFrameIsSentAndSyncedAtOnce`.
