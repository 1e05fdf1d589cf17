# A recalled allowance dropped events, although both backups had been given space

**Found by** a model tester, on real processes (`space-added-while-down.py`). It was a regression of [the recall](a-start-in-a-cut-forgot-the-allowance.md).

**How it showed.** Both backups were tight, and the edge crashed. The operator made room on both. The edge started in the same boot, with 10,000 expiries due and its backups 100 ms late. After the next restart 17,800 of 62,100 events were gone.

**Cause.** The recalled limits applied at once, so the expiries displaced old events before a backup could answer.

**Fix.** A recalled limit applies once its backup has been silent for 2 s, as an absent one has. It applies at once if no backup was answering when the last process ended, which the boot mark now says (`backup/allowance.go`).
A first attempt waited at every start. Twelve quick crashes in a cut then stopped both copies, and a lost disk took 100 of 100 later admits (`crashes-in-a-cut.py`).

**Tests.** `TestARecalledAllowanceWaitsForBackupsThatHaveBeenGivenSpace` fails without the fix, and `TestARunOfCrashesInACutDoesNotLiftTheAllowance` with the first attempt.

**Cost.** If an edge crashes before it has noticed a cut, its log has no limit for the first 2 s of the next process. Under heavy load that may stop tight copies. The mark has one more entry, which an earlier release ignores.

**What is left.** By reading, an edge that ended while no backup answered keeps to the old limits until one does, even if they have been given space.
