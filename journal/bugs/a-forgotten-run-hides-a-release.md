# A forgotten run hides a release

This bug is open.

**Found by** a model tester, on real processes (`forgotten-run-revives-released.py`).

**How it shows.** 20 reservations outlived 1,030 restarts of their edge unchanged, and were released while one backup was off. Over a minute later the disk was lost. The stale copy was read first and the whole one after it, and all 20 stayed live.

**Cause.** A copy ends an entry that it lacks only if it reflects the entry's stamp. An ancestry keeps 1,024 runs, so no copy reflects an older stamp, and after a minute no tombstone is left either.

**Why it is not fixed.** An attempt had a full ancestry reflect the other history's runs from before its own oldest. That [dropped live reservations](a-forgotten-run-passed-for-read.md), so it was undone. These were weighed by argument, and not built.

| Option | Why not |
| --- | --- |
| A full ancestry reflects every stamp whose run it lacks | It lacks the runs of a rival that it never read too, so it would end that rival's live reservations. Asking that it include all that was restored does not help, since a rival's runs can be forgotten while its entries stay. |
| Give an entry a later stamp when it is restored, or before its run is forgotten | Stamps order changes, forfeits and carried expiries, so the entry could beat a change that truly followed it. |
| Forget no run | The ancestry is restated whole, and would grow without limit. |

**Test.** `TestKnownIssueALateCopyEndsNoReleasedReservationOfAForgottenRun`. `TestALateCopyEndsAReleasedReservationOfAnEarlierRun` is the same story with 30 restarts.
`TestKnownIssueAMergeRevivesReleasedReservationsThatAreOlderThanItsAncestry` reads the copies in either order, and `TestKnownIssueACopyThatIsAWholeAncestryBehindRevivesARelease` has one that is over 1,024 runs behind.
