# Releases of other ids ended a tail's sessions

**Found by** a model tester, on real processes. [Another fix](a-release-past-the-tombstones-was-forgotten.md) had caused it.

**How it showed.** After a lost disk, callers released 101,000 ids that had never been admitted. None of 20 lost sessions could then reserve again, on an empty link.

**Cause.** Past its bound on lasting tombstones, the edge left one for all of the tenant's ids.

**Fix.** It still logs that one, and also puts each further Release into a Bloom filter. A session that is not in the filter is admitted again. Tombstones for buckets of ids would outlast a restart, but by arithmetic they refuse more than as many exact ones.

**Cost.** Up to 4 MiB, only past the bound. By arithmetic, a filter of that size wrongly refuses one session in 6,000 after a million further Releases.

**Test.** `TestReleasesOfOtherIDsBarNoLostSessionWhenLastingTombstonesRunOut`.

## A restart forgot the filter

The filter was only in memory, so after a restart all were refused as before.

**Fix.** From feature version 7 the log has each Release that goes into the filter, and a compaction restates its bits after the tombstones. A log says that the filter covers a tenant only where it has all the bits, so a partial one refuses too many and never too few.
A compaction that a start finishes goes on from the last byte that was restated. The filter is dropped with its last tombstone.

**Cost.** A note of about 30 bytes for each such Release, and up to 4.5 MiB in each compaction while the tombstone lasts. Nothing was timed.

**Test.** `TestAFloodOfReleasesAndARestartBarOnlyTheSessionsThatWereReleased` fails if the filter is not logged, and revives released sessions if its additions or its restating are left out.

**What is left.** The filter is not logged before `finish-upgrade`, or if it would take over half of the memory or log space that is left, since a tenant's flood must not stop others' admits.
And callers can make up ids without bound, so any store of them fills. The edge must then refuse too many or revive one. `TestKnownIssueAFloodOfReleasesAndARestartBarLostSessionsInMidUpgrade` shows the first.

**A second reading,** by another model. On real processes, ten restarts and a second lost disk after 105,000 Releases revived none of 200 released sessions, and barred none of 200 others. The argument holds for ids without bound only: short of space, a smaller filter could be logged. No test notices if a rewritten log leaves the filter out, which would refuse too many.
