# A stop outlasted its 8 s

**Found by** a model, while it tested [its own fix](a-stop-ran-out-of-time.md).

**How it showed.** Stops on slow disks took up to 8.2 s. With a slow caller too, the code allowed 10.

**Cause.** The core had all 8 s. The last callers and the disk then each got a second more.

**Fix.** The core and the last callers share 7.5 s, and the disk gets until 7.9.

**Cost.** A stop that waits for everything closes its log at 6.5 s and not 7, so a refill has that much less time.

**On a slow disk.** With a second for each flush, the end was logged at 7.9 s, but the process lasted for up to 10.1 s, since it cannot end in the middle of a sync. 0.7.0 took 14.1 s.
A stop now leaves the disk once the next sync would end too late. It goes by the last two syncs that did not overlap, so one stall does not make it leave a sound disk.

| Each flush | Before | After |
| --- | --- | --- |
| 1 s | 8.1 to 10.0 s in 4 runs | 6.1 to 7.2 s in 6 |
| 2 s | 8.0 and 10.1 s | 8.0 to 8.1 s in 3 |

That costs a slow disk the last sync that it would have begun. If no backup has the log's close either, the exit status says so.

**Left.** A stop takes 7.6 s on a slow line, and 7.9 s on a frozen disk. A sync that takes far longer than those before it still holds the process, as does one that begins while the core waits for peers. Only syncing in another process could bound that, and it was not tried. `slow-disk-stop-outlasts-its-8-seconds` in `experiments/cases` shows it, with 6 s for each flush, and `TestKnownIssueAStopOutlastsItsEightSecondsOnASlowDisk` with one stall of 12 s.

**Tests.** `TestAStopInWhichEverythingHangsEndsWithinEightSeconds`, `TestAStopLeavesASlowDiskInTimeForItsLastSync` and `TestOneStallDoesNotMakeAStopLeaveASoundDisk`.

**A second reading.** Another model tester stopped three nodes at once under load, all on slow disks, and then cut their power. Nothing was lost, and no edge was in doubt.
With 0.3 or 0.6 s for each flush, they took up to 7.5 s, against 8.7 before. With 1 s they still took 8.0 to 10.1 s, so that stays listed. Giving up the wait for peers sooner might cure it, but could cost a log its close, and was not tried.
The case's slower default shows what is left. With `FLUSH=1` it is the old one, and holds.
