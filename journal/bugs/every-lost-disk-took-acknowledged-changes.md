# Every lost disk took acknowledged changes

**Found by** a model tester, on real processes.

**How it showed.** At 1,400 admits a second, a well-connected edge lost 7 to 56 of them with each disk, and up to 1,260 if its backups lost power too.

**Cause.** Frames gathered for 40 to 80 ms before they were sent, and a backup synced once a second.

**Fix.** A frame is queued for the backups as soon as it is synced, ahead of its answers, and a backup syncs it at once. No decision waits for the network. Sending it before the sync would be unsafe, since a process that resumes its run reuses an unsynced position. So what has not left the machine is still lost with it, and so is all that a cut-off edge does. No design removes that while such an edge may admit.

**Cost.** One message to each backup for each frame, in place of 12 to 25 a second, and up to one sync there, in place of one a second. A node that backs up two edges as busy as its own makes up to three times the syncs.

**Test.** `TestAConnectedEdgeThatLosesItsDiskAsItAnswersLosesNothing` and `TestEachFrameIsSentAndSyncedAtOnce`.
