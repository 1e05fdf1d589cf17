# An edge that was set up again from its first folder let released sessions be regained

**Found by** a model tester's record check, on real processes under random faults.

**How it showed.** A reservation was released, and two regains gave `not_found`. The edge then lost its disk, was started from the folder that `init` had made, and restored a backup's copy.
84 s after the Release, a Reserve that named the released revision was admitted.

**Cause.** A first start takes a random, undated incarnation. When a witness disproved that start, the edge kept an [extent](bug-a-log-speaks-for-too-much.md) for it, which reached no time.
Nothing precedes an undated incarnation, so that extent counted as the earliest for the whole doubt. The log then covered nothing, whatever was restored, and any revision whose tombstone had gone passed for a lost one.

**Fix.** `beginIncarnation` keeps no extent for a log that holds nothing of a run that could admit. Such a start now has the extents of one from an empty disk.

**Test.** `TestAnEdgeThatIsSetUpAgainFromItsFirstFolderRegainsOnlyWhatItLost` fails without the fix. It also checks that an admit which reached no backup can still be regained.
The random load was not run again with this change, and no tester has tried to break it.

**Cost.** None is known, and no format changes. The move and the clean restart in the record are not needed to show the bug.

**What is left.** These follow from the code, and have no test. A doubt that an earlier build began keeps its empty extent until it ends.
A first start that is vouched for before it is disproved, as by backups that remember nothing, still leaves one.
