# A pause read as a failing disk

**Found by** a model tester, with `pause-reads-as-a-failing-disk` in the `admission` cases. After a pause of 2.5 s, a few Reserves got "the edge's disk is not saving", on a tmpfs.

**Cause.** A write counted as stalled 2 s after it was handed over. After a pause, a request can reach the node before the news of a sync that ended long ago.

**The fix.** The last half second counts from a step that found the write unfinished. A disk that really stalls is still called so after 2 s, and a process that wakes has half a second to hear.
Looking for the finished sync first would not do: the thread that writes was paused too, and may not have begun.

My first version looked only while the run was open, so a close on a full disk never ended. A story in the rig caught that.

**Test.** `TestAPauseIsNoFailingDisk` in `internal/core/edge`. The case held through 25 pauses. It costs nothing.

**What is left.** A plan that is being saved when a pause begins is still timed in the old way.
