# Releases of other ids ended a tail's sessions

**Found by** a model tester, on real processes. [Another fix](a-release-past-the-tombstones-was-forgotten.md) had caused it.

**How it showed.** After a lost disk, callers released 101,000 ids that had never been admitted. None of 20 lost sessions could then reserve again, on an empty link.

**Cause.** Past its bound on lasting tombstones, the edge left one for all of the tenant's ids.

**Fix.** It still logs that one, and also puts each further Release into a Bloom filter. A session that is not in the filter is admitted again. Tombstones for buckets of ids would outlast a restart, but by arithmetic they refuse more than as many exact ones.

**Cost.** Up to 4 MiB, only past the bound. By arithmetic, a filter of that size wrongly refuses one session in 6,000 after a million further Releases. It is not logged, so after a restart all are refused as before. That stays a known issue.

**Test.** `TestReleasesOfOtherIDsBarNoLostSessionWhenLastingTombstonesRunOut`, and `TestKnownIssueAFloodOfReleasesAndARestartBarLostSessions` for the rest.
