# An export from cron panicked

**Found by** a model tester, on real processes. [An earlier fix](../unsynced-targets.md) caused it.

**How it showed.** Five of five runs of `--once` panicked when NATS took a second to answer. The times in the state file had been moved back, as if the run before were over 150 s old.

**Cause.** The periodic check and the last one ran together, and both dropped the only unsure stretch.

**Fix.** A check drops a stretch only if it is still there.

**Cost.** None.

**Test.** `TestTwoChecksAtOnceDropAStretchOnce` fails without it.
