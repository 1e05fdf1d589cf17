# An original evicted its waiting copy

**Found** by a model tester, on real processes. [Rule 5 for twins](../holding-a-break-up.md#what-we-chose) caused it.

**How it showed.** A stopped edge's folder was copied to a new machine, which started while home was away. The old machine then booted, and the new one exited with 3 for good.

**Cause.** A copy was exactly as old as its original until home had checked it in. Of two such disks, the later process wins.

**Fix.** Such a copy is one nanosecond newer. It outranks its original, and still no successor of that. That costs nothing.

**Test.** `TestACopyThatAwaitsItsHomeOutranksItsOriginal` failed before.
