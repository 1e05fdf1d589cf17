# An edge that was set up again from its first folder let released sessions be regained

**Found by** a model tester's record check, on real processes under random faults.

**How it showed.** A reservation was released, and two regains gave `not_found`. The edge then lost its disk, was started from the folder that `init` had made, and restored a backup's copy.
84 s after the Release, a Reserve that named the released revision was admitted.

**Cause.** A first start takes a random, undated incarnation. When a witness disproved that start, the edge kept an [extent](a-log-speaks-for-too-much.md) for it, which reached no time.
Nothing precedes an undated incarnation, so that extent counted as the earliest for the whole doubt. The log then covered nothing, whatever was restored, and any revision whose tombstone had gone passed for a lost one.

**Fix.** `beginIncarnation` keeps no extent for a log that holds nothing of a run that could admit. Such a start now has the extents of one from an empty disk.

**Test.** `TestAnEdgeThatIsSetUpAgainFromItsFirstFolderRegainsOnlyWhatItLost` fails without the fix. It also checks that an admit which reached no backup can still be regained.
The random load was not run again with this change, and no tester has tried to break it.

**Cost.** None is known, and no format changes. The move and the clean restart in the record are not needed to show the bug.

## A first start that is vouched for before it is disproved

**Found by** a model reading that fix, and confirmed in the simulator. One backup had been wiped and the other was late, so the start was vouched for, and kept its empty extent.
The copy's own incarnation was a first start too. Neither precedes the other, so the one that was listed first counted, and the released session was regained.

**Fix** (`displaces`, in `recovery/extent.go`). Of two such starts, one that was never confirmed, and of which no witness has heard more than the log holds, gives way to one that was confirmed.
The rule is applied as the extents are read, so it also mends a doubt that an earlier build began.
Dropping the extent at the disproof would not have been enough: the start has shipped its log by then, and a later loss brings the extent back with that copy.

**Tests.** All four cases of `TestAFirstFolderThatAnEmptyBackupVouchesForRegainsOnlyWhatItLost` fail without the fix. `TestAFirstStartGivesWayOnlyToAnotherAndOnlyIfNothingOfItIsMissing` guards against ending a live session.
It was not run on real processes. No format changes.

A first start that every steward confirms before a late backup disproves it is a [proof that was confirmed wrongly](a-log-speaks-for-too-much.md), and still voids the extents.
A released session can then be regained (`TestKnownIssueAFirstFolderThatEveryStewardConfirmsRegainsAReleasedSession`). It takes stewards that have all forgotten the edge, as after a refounding whose fence has lapsed, one empty backup and one late one.

**An attempt, undone.** Voiding nothing gives `not_found` in that test, but by reading it does so for the wrong reason. The two first starts have no order, so the later one's extent, which reaches the present, would speak for the earlier too.
An admit that the earlier one lost would then read as ended. A fix needs every rule about extents to allow for several earliest incarnations.
