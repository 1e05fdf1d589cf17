# A merge depended on the order and the time in which copies came

Found by model testers, in the `backups` cases and the `fences` cases.

| Case | How it showed | Cause |
| --- | --- | --- |
| `reused-id-not-restored` | 200 of 200 ids that had been used again were gone. | A stale copy's tombstones were made anew, and counted as this incarnation's. |
| `extension-not-restored` | 200 of 200 extended reservations were gone. | The lapsed key was its own inverse, so a second doubt turned "may have been extended" into "ended". |
| `release-in-partial-copy-undone` | 100 of 100 released ids were live again. | A tombstone counted as made at the last point that the ancestry claimed, and that claims nothing of a copy which is not whole. |
| `late-copy-undoes-release` | The same. | Tombstones were prolonged only for present backups, and only for one doubt's window. |
| `late-backup-revives-dropped` | 80 of 80 forfeited reservations were back, with no fence. | A forfeit was one pass over the book. |
| `power-loss-revives-dropped` | 60 of 60 dropped ones were back. | The operator's word covered only the runs that the ancestry listed. |
| `ended-ids-fill-restored-edge` | An empty edge refused everything for ten minutes. | Each restored tombstone became two, which lasted for that window. |

## Fix

One cause: an end had no place in the edge's history. [Endings](../endings.md) has the design, the options and the cost.

## Tests

`rig/late_copies_test.go` has a story for each of the first six, and `TestRestoredTombstonesTakeMemoryOnlyForTheirMinute` is for the last. `TestAMergeGivesTheSameBookInAnyOrder` makes random calls about a dozen ids through five losses of disk or power, with one backup or the other away,
and an operator's drop now and then. It plays each seed with either copy first, and compares the book with the last answer about each id. All were seen to fail before.

Two stories first passed on the old code. In one the edge was already answering, when every tombstone won. In the other a steward named the missing run early enough to get it listed. Each now sets that order itself.

## Why chaos saw none of it

Its terms are seconds and its runs under two minutes, so no copy was ever late while anything in it lived. Its checker also lets an edge in doubt say `data_loss` of any id.
The 1% of seeds with 30-minute terms now go on to bring a copy up to 15 minutes late, and demand the exact book. With that forced on, 13 of 100 seeds fail on the old code.
