# A provisional run took recent runs to the front of an ancestry

**Found by** a model, by reading. It was confirmed in a unit test, and not on real processes.

**How it showed.** A late copy of an edge that had been in doubt brought runs that the ancestry lacked. They went to its front, so a full ancestry forgot them before far older ones, as in [an earlier bug](a-full-ancestry-forgot-its-last-run.md).

**Cause.** A start in doubt is a run with no date until it is vouched for. `Absorb` put that before every dated run, and the unknown runs that led up to it before that.

**Fix** (`lineage.Absorb`). A run with no date is placed by the last dated incarnation before it in its own ancestry.

**Test.** `TestAProvisionalRunTakesNoRecentRunToTheFront` fails without it.

**Cost.** None. An ancestry that is already stored keeps its order.
