# Replacing disks in turn lost everything

Found by model testers: `replace-in-turn` in the `disk` cases, and `rolling-disk-swap-loses-reservations` in the `operator` cases.

## How it showed

An idle edge's two backups got new folders, and then the edge did, each after a clean stop. Status called both backups caught up, no stop warned, and every reservation was gone.

## Cause and fix

An idle edge asks its backups every 5 s, and a close sealed the log on word as old as that. Nothing can be refilled after the seal.
A close now asks again first, as does an edge that hears of a backup's start. A close that no backup confirms exits with 4.

Wrong guess: receipts could be handled alike before and after the seal. A superseded run is sealed too, and chaos panicked there.

## Cost

A stop waits up to 1 s longer for a silent backup, and up to 4 s for a refill.

## Tests

- `TestReplacingDisksInTurnLosesNothing` and `TestAnEdgeRefillsABackupAsSoonAsThatStarts`, in `rig/whole_copies_test.go`, fail on the commit before the fix.
  The two questions cover for each other, so one variant hides the backups' starts from the edge. Only that one fails if the close does not ask.
- `TestAStopSaysIfNoBackupHasItsClose`, in `rig/closed_copies_test.go`, fails if the edge never says so. `TestAStopWhoseCloseReachesNoBackupExitsWith4`, in verify/e2e, fails if the command then exits with 0.
