# A full ancestry forgot its last run

**Found by** a model tester, on real processes (`long-ancestry-forgets-last-run.py`).

**How it showed.** An edge that had had over 1,024 runs lost its disk, and restored one backup's whole copy. The other backup came back later with a stale one, and 20 of 20 released reservations returned.

**Cause.** An ancestry keeps 1,024 runs, and forgets from the front. A witness names the last run before any copy is read, and the copy's older runs were added behind it. So the last run went first, and the stale copy's entries passed for news.
A late copy could push out the present incarnation's runs in the same way.

**Fix** (`lineage.Absorb`). A run is put before all that are known to follow it, by the copy's order or by their incarnations.

**Test.** `TestAFullAncestryForgetsItsOldestRunsHoweverItLearntOfThem` fails without it.

**Cost.** None. An ancestry that an earlier release stored keeps its order.
