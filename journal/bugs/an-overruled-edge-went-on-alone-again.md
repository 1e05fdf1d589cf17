# An edge whose home had overruled it went on alone again and again

**Found by** the test with tiny limits, in which 5 of 150 seeds were stuck. A model tester traced one.

**How it showed.** An edge had gone on alone after a reboot, and its home was refounded meanwhile. When the cut healed, it started again about 80 times in 2 s before it broke, and answered in between.
With a lineage of three runs it never broke.

**Cause.** A run that fails its verdict ends, so that the next start can break. But a start whose last run was alone goes on alone at once, before its home can answer.

**Fix.** The process remembers the verdict until a run opens, and its next start waits for home. After a crash the edge may go on alone once more, within its lease.

The same test showed a needless break. That was its own doing: it shrank the lineage, and not the bound on runs without a number that has to fit in it. One now follows from the other.

**Test.** `TestARunThatWasOverruledDoesNotGoOnAloneAgain`, which failed before.
