# An edge that had filled its own disk never admitted again

Found by a model tester on real processes: `kh8-full-disk-wedges-log` in ../shared/bugs/known. Reservations of 20 s filled a 16 MiB disk. Long after they had expired, and after
a restart, every Reserve gave `unavailable`, and there was nothing that an operator might delete.

## Cause

Only a compaction frees space, and it must write first. Nothing kept the log from using its last segment, and every later frame waited behind the one that did not fit.

## Fix

The edge never lets it come to that (`edge/space.go`). It counts what it **owes** the log: a restatement of its tables, and an end and a tombstone for each live entry.
Each frame asks the store to hold enough zeroed segments for that, and the store says how much is spare and whether it has failed to get more. While it has:

| When | The edge |
| --- | --- |
| The log's space would not hold what is owed twice, with a quarter more each time | Refuses new reservations as `unavailable`, and reads as `DiskStalled`. Renewals, changes of rate and releases go on. |
| What is spare is down to what is owed, and that quarter | Compacts at once, and restates up to eight bytes for each new one. At one for one, renewals used up the quarter and were refused. |
| What is spare is down to what is owed | Stalls, and keeps it for ends and the compaction. Moves, restores and other sliced work wait too. |
| A compaction could not end | Begins none. Ends are short, and each lowers what is owed. |
| The kept events do not fit as well | Restates only the newest, and logs that. Readers still get all of them until a restart. |

Events give way first because they never age. An edge whose sessions only renew would otherwise be stalled by them for good.
A start that has no space for a new compaction [finishes the old one](bug-crashes-grow-the-log.md).

A frame that did not fit its segment used to start a new one, so frames of 33 KiB used half of a 64 KiB segment, and no count of spare bytes meant much. Whole pieces now fill the old one first.

## Options, and a wrong guess

- **Refusing at the first ENOSPC, and living on the spares,** as the tester proposed. Those are half of the log, and a log that has only grown needs all of its length again.
- **Asking the file system what is free.** It writes no zeros, but the backups' copies on the same disk can take that space at any moment.
- The first version stalled for one sync at the end of each compaction, when the restatement had been written and its trim had not yet freed anything. The test of renewals found that.

## Cost

A log that is growing claims its space earlier: about five times its live data, where a log in steady use has always had six or seven. In `crashes-grow-the-log` a full edge's folder is 44 MiB, and was 24.
Those zeros are written while the book grows, and their effect on latency at the top rates has not been measured. An empty edge's log takes about half a MiB more. A long frame that crosses segments syncs two files.
The case's 16 MiB disk now takes 32,000 reservations, where it took 171,000 and then hung.

A log that an earlier release has wedged has no reserve, and still needs a larger disk. So does one whose disk was filled by something else before it could claim its reserve, until that is removed.

## Tests

In `internal/core/edge`, `TestAnEdgeThatFillsItsDiskAdmitsAgainOnceItsReservationsExpire` and `TestAnEdgeThatHasFilledItsDiskGoesOnRenewingAndOutlastsCrashes` fail if the edge ignores its space. `TestMovesOnAFullDiskWaitForTheCompaction` fails if only requests heed it, as in the first version.
`TestAllTheSpareSpaceOfAFullDiskCanBeWritten`, in `internal/host/wal`, holds the store to its word.

On real processes we also filled the 16 MiB disk with 31,854 reservations, renewed all of them nine times through four kills and a power loss, stopped and started it, and released them. No request failed, and the edge then admitted again.
