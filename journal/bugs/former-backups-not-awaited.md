# A new folder did not wait for the closed log on its former backups

Found by model testers: `former-backups-not-awaited` in the `backups` cases.

An edge stopped cleanly, an `apply` removed its backups, and it started from a new folder. It was fenced, although both former backups ran and had its closed log.

The start went on once its new, empty backups had answered. A former backup offers its copy only every 500 ms, and a closed log is inherited only before the start goes on.
With no whole copy among its backups, a start now waits 1 s for offers. That second is the cost.

`TestANewFolderWaitsForTheClosedLogOnItsFormerBackups`, in `rig/former_copies_test.go`, loses the offers of the first 400 ms. On the commit before the fix the edge never inherits.
