# An edge that started while cut off forgot its backups' allowances

**Found by** a model tester, with `crash-in-a-cut-stops-both-copies.py`.

**How it showed.** Both backups had disks of 20 MiB, and kept up. The edge was cut off, killed and started, and served 60,000 renewals. After the heal both copies stopped, and a lost disk took 100 of 100 later admits.

**Cause.** An [allowance](bug-uneven-regions-wedge-copies.md) was only in memory, so the log had no limit until a backup was heard.

**Fix.** The boot mark holds each backup's limit, and a new process keeps to it until that backup answers (`backup/allowance.go`). A roomy disk and a stopped copy leave none.
The mark is enough: any other start must hear a backup before it admits. No log's format changes, and an earlier release ignores the entry.

**Cost.** Old events give way in a cut after a crash as they do without one, [even beside a roomy backup](bug-a-cut-cost-events-despite-a-roomy-backup.md).

**Tests.** `TestAnEdgeThatStartsWhileCutOffKeepsToItsLastAllowance` was seen to fail without the fix. `TestAStartWhileCutOffKeepsToNoAllowanceThatHasBeenLifted` guards the events.
