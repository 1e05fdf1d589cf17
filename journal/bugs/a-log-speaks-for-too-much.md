# A log spoke for more than it knew, and its doubts outlasted better evidence

**Found by** a model tester of the core, on real processes, with the four scripts below. Its random load showed 21 wrong regains.

## How it showed

| Script | Story | Result |
| --- | --- | --- |
| `stale-tombstone-buries-reused-id.py` | Ids were released just before a restart that one backup missed, and later reserved again. After a lost disk that backup's closed copy was taken over for 15 s. | 20 of 20 live reservations were lost, although the other backup's copy had them and was read. |
| `stale-closed-copy-revives-released.py` | The same stale copy came a second before the whole one. | 20 of 20 released sessions were regained. |
| `forked-doubt-revives-released.py` | Sessions were admitted and released between two power losses, one of which came during a restart. | The same. |
| `late-copy-leaves-released-overdue.py` | A stale copy's reservations lapsed before the copy came in which they had been extended and released. | The same. |

## Cause

Entries merge as a join: each copy adds what it knows, and takes nothing back. What an edge concluded about *absent* ids did not.

- That a run may have had a rival was one flag and one time for the whole doubt. Any log could lower that time, none could raise it, and it hid what later incarnations knew.
- An ending that calls a reservation overdue stood, whatever a later copy knew.
- A tombstone counted as made at its log's last position. A run that wrongly took over a closed copy went on writing, and so carried the copy's tombstones past its rival's admits.

## Fix

A log says only what holds whatever its rivals did, and a merge keeps the most that any log says.

- **Time** (`recovery/extent.go`). The extent of a log whose proof is unconfirmed stops where a rival can have begun. Extents already merge by the greater, so a confirmed run's copy raises it in any order, and the flag is gone.
  Only a proof that was confirmed and then failed, or a declared put-back, voids extents (`Belied`), and not those of later incarnations.
- **Tombstones** (`Record.Parted`). Those of such a log hold only at the point where a rival can have begun. What the run itself ends gets an [ending](../endings.md) at its own stamp.
- **Overdue endings** (`edge/histories.go`). A whole log that reflects the stamp, and has the id neither live nor overdue, has seen it end. A bit in the ending says so, whichever of the two came first.

Two more came to light in the same code. A stale entry that a later copy dropped kept a lost successor from its id for a minute, which it did not in the other order.
And an original that ran on beside its replacement made the log seem to cover what the replacement had lost. The second was seen only in a unit test.

| Option | Why not |
| --- | --- |
| Lift the flag when the rival's copy is read | The extent would keep the wrong run's later time, and a session that the rival admitted last would get `not_found`. |
| A third ending to mark an id as overdue | Endings have half-keys, so a merge needs some way to find them. But a book that lapses whole would run out of room sooner, and a missing mark ends a live session. |

**A wrong guess.** The first build let a copy confirm an end unless its own ending was as late. A [carried expiry](modify-in-doubt-ends-sessions.md) leaves an earlier one, and its live session got `not_found`.
`TestACopyInWhichAModifiedReservationIsOverdueConfirmsNoEnd` showed that.

## Tests

`TestAMergeGivesTheSameAnswersToRegainsInAnyOrder` in `lab/sim/rig` plays each random history twice, and compares what every holder is told. It fails for 10 of its 24 seeds without the fix.
`TestNoMergeTellsALiveSessionThatItHasEnded` guards against the opposite error, with changes that reach no backup. Its first form failed in one seed of 120, with and without the fix:
a stale copy brought a released reservation back, a caller renewed it, and after another loss the copy with the Release gave `not_found`. The story now releases such an id again,
and not by revision: the checker takes that too for the end of the id, and calls a lost successor's rightful regain a revival.
`core/edge/covered_test.go` has each story, and `core/recovery/extent_test.go` the original that ran on and the records of earlier builds. Those two fail with each part of their fix undone, as does `TestAnExtendThatMovesNothingLeavesARestoredExpiryUncertain` without the carried mark.

## Cost

- Until every steward has confirmed a start, an end takes two endings where it took one. So about 210,000 ends for each GiB are remembered there, and not 420,000.
- After a loss during such a start, `status` and `fence end` say that the restored log reaches that start, and not its last frame.
- The log's state has two more optional fields, and an ending's stamp may have its top bit set. Older logs are read as before. An earlier build would misjudge regains and late copies in a doubt that this one has written.

**What is left.** A stale copy's last releases get a fresh minute when it is read. For that minute a regain of one of those ids by a lost successor gives `data_loss`.
