# A longer route made refills crawl

Found by a model tester, with a delaying proxy between real nodes (`longer-route-leaves-an-edge-without-backups`).

**How it showed.** An edge with 200,000 reservations was cut off, and its round trip then was 80 ms and not 2. Neither backup had caught up 25 s later, and a lost disk took 95,000 acknowledged admits.
With 80 ms from the start the refill took 4 s. Jitter alone did as much harm.

**Cause.** A refill took any round trip that was 20 ms over the quickest for a queue of its own making, and the quickest was that of the process's whole life. So the window stayed at 32 KiB.
The pieces of volumes stayed at 64 KiB in the same way.

**Fix.** If trips stay slow at the least window, the refill pauses until the line is empty, and times one trip, which becomes the new baseline. Only the median of eight trips lowers that, so one lucky trip does not make the usual ones slow.
A volume has one piece on its way at a time, so there each piece of the least size gives the baseline.

**A wrong turn.** The first build took any delay at the least window for the line's own, with no pause. That held the script, but on a thin line the least window is itself the queue.
In a model of 10 Mbit/s a new admit waited 94 ms and not 26, and `TestRefillingOneBackupDoesNotDelayTheOther` failed.

Two options were set aside by reasoning. A minimum over the last few seconds takes a standing queue for the line, and creeps up without end. One that is reset at each refill or connection misses a change in the middle, and jitter.
The fetch of a copy [had been mended before](fetch-floods-a-slow-line.md). The exchange and the policy keep moving averages.

**Cost.** A refill over a thin line pauses after every eight receipts. With a round trip of 10 ms the model's is 1% slower at 1 Mbit/s, 3% at 4 and 7% at 10. New admits wait no longer than before, and the pause does not hold them.

**Tests.** `TestARefillKeepsItsPaceOnALineThatHasChanged` and `TestPiecesGrowAgainOnALineThatHasGrownLonger` fail without it.
