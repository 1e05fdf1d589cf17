# A damaged original evicted its waiting copy

**Found by** a model tester, on real processes ([the trial](../trying-the-fixes-of-pardons-and-twins.md)). [The fix for a sound original](an-original-evicted-its-waiting-copy.md) left it, and 0.9.0 does not have it.

**How it showed.** A stopped edge's folder was copied to a new machine, which started while home was away. The old machine booted with a damaged hosting log, and the new one exited with 3.

**Cause.** A damaged disk counts as one nanosecond newer than those that `init` made. So did a waiting copy of such a disk, and of two that are equally old the later process wins.

**Fix.** A waiting copy is newer than a damaged disk too. That was already so unless its original was from `init`.

**Cost.** A replaced machine that boots from a copy of its folder now always outranks a damaged successor on which the edge has yet to rest. Ages cannot tell the two histories apart, and a copy is more often made because its original is failing.

**Test.** `TestACopyThatAwaitsItsHomeOutranksItsDamagedOriginal` failed before.
