# Reservations that were older than the ancestry returned after their release

**Found by** a model tester, on real processes (`forgotten-run-revives-released.py`).

**How it showed.** 20 reservations outlived 1,030 clean restarts with no renewal. They were released while one backup was off, and the disk was lost. After both copies had been read, all 20 were live.

**Cause.** A history that lacks a reservation has seen it end only if it reflects its stamp. An ancestry keeps 1,024 runs, so it reflected no stamp of an older one.

**Fix** (`lineage.Reflection`). A full ancestry whose oldest run was read also reflects the other history's runs from before that one. It must overlap the other ancestry, which is how it tells those runs from ones that it never had.

**Tests.** Both orders of `TestAMergeKnowsWhatBecameOfReservationsOlderThanItsAncestry` fail without it. `TestAFullAncestryReflectsOnlyTheRunsThatItHasReadAndForgotten` guards the limits.

**Cost.** No format changes. A forgotten run is taken to have been read to its end. That is wrong only if the copy with its end stayed unread through about 1,000 further runs, all in doubt, and a reservation that only that copy has is then dropped, with its bandwidth still fenced (`TestKnownIssueACopyThatIsUnreadForAWholeAncestryLosesWhatOnlyItHas`).
That also takes a second lost disk, and the copy must be read while the oldest run of the ancestry is one of its own. In the simulator it showed after 1,020 and 1,021 restarts, and not after 1,019 or 1,022.

**What is left.** A copy that is over 1,024 runs behind shares no run with the other history, so its released reservations still return (`TestKnownIssueACopyThatIsAWholeAncestryBehindRevivesARelease`).
