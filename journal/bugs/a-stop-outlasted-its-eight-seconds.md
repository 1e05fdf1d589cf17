# A stop outlasted its 8 s

**Found by** a model, while it tested [its own fix](a-stop-ran-out-of-time.md).

**How it showed.** Stops on slow disks took up to 8.2 s. With a slow caller too, the code allowed 10.

**Cause.** The core had all 8 s. The last callers and the disk then each got a second more.

**Fix.** The core and the last callers share 7.5 s, and the disk gets until 7.9.

**Cost.** A stop that waits for everything closes its log at 6.5 s and not 7, so a refill has that much less time.

**Left.** A stop now takes 7.6 s on a slow line, and 7.9 s on a frozen disk. With a second for each flush it logs its end at 7.9 s, but the process lasts for 9.1 to 10.1, presumably since the kernel finishes its syncs first. 0.7.0 took 14.1 s.
Beginning no sync that recent ones say would end too late has not been tried: those syncs may hold the close of a log, and one earlier stall would make a sound disk skip them. `slow-disk-stop-outlasts-its-8-seconds` shows it.

**Test.** `TestAStopInWhichEverythingHangsEndsWithinEightSeconds`.
