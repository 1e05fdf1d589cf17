# Reservations that are older than the ancestry return after their release

It is open. A model tester found it, on real processes (`forgotten-run-revives-released.py`).

**How it shows.** 20 reservations outlive 1,030 clean restarts with no renewal. They are released while one backup is off, and the disk is lost. After both copies have been read, all 20 are live, as `unconfirmed`.

**Cause.** A history that lacks a reservation has seen it end only if it reflects its stamp. An ancestry keeps 1,024 runs, so it reflects no stamp of an older one.

**What was tried.** A full ancestry also reflected the other history's runs from before its oldest one. That [dropped live reservations](bug-a-forgotten-run-passed-for-read.md), so it was undone.

**Tests.** `TestKnownIssueAMergeRevivesReleasedReservationsThatAreOlderThanItsAncestry` shows it with the copies read in either order. `TestKnownIssueACopyThatIsAWholeAncestryBehindRevivesARelease` shows it for a copy that is over 1,024 runs behind.
