# A stop outlasted its 8 s

**Found by** a model, while it tested [its own fix](a-stop-ran-out-of-time.md).

**How it showed.** Stops on slow disks took up to 8.2 s. With a slow caller too, the code allowed 10.

**Cause.** The core had all 8 s. The last callers and the disk then each got a second more.

**Fix.** The core and the last callers share 7.5 s, and the disk gets until 7.9.

**Cost.** A stop that waits for everything closes its log at 6.5 s and not 7, so a refill has that much less time.

**Test.** `TestAStopInWhichEverythingHangsEndsWithinEightSeconds`.
