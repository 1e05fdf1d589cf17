# Many kept events hung an export

**Found by** a model tester, on real processes. [An earlier fix](../unsynced-targets.md) caused it.

**How it showed.** An edge was retired with 20,000 unsynced events, and NATS then lost them. The export sent nothing more, of any edge.

**Cause.** The kept events went as one delivery, which waited for more room than the 16,384 that may ever be under way.

**Fix.** They go a page at a time.

**Cost.** None.

**Test.** `TestMoreKeptEventsThanMayBeUnderWayComeAgain` fails without it.
