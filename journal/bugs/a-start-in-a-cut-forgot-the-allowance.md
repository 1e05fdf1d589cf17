# An edge that started while cut off forgot its backups' allowances

**Found by** a model tester, with `crash-in-a-cut-stops-both-copies.py`.

**How it showed.** Both backups had disks of 20 MiB, and kept up. The edge was cut off, killed and started, and served 60,000 renewals. After the heal both copies stopped, and a lost disk took 100 of 100 later admits.

**Cause.** An [allowance](uneven-regions-wedge-copies.md) was only in memory, so the log had no limit until a backup was heard.

**Fix.** The boot mark holds each backup's limit. A roomy disk and a stopped copy leave none. If every backup had one, a new process keeps to each until that backup answers (`backup/allowance.go`).
The mark is enough: any other start must hear a backup before it admits. No log's format changes, and an earlier release ignores the entry.

**A regression.** At first a tight backup's limit was recalled even beside a roomy one, which is unheard in the first milliseconds of a start.
A model tester showed that with [a compaction that has been undone](a-long-log-outgrows-the-last-tight-copy.md), a plain crash then took every event off the disk (`crash-beside-a-tight-backup-drops-all-events.py`).
Now a start recalls only limits that the last process was already keeping to. It [first waits for backups that were answering](a-recalled-allowance-dropped-events.md).

**Cost.** Where both backups are tight, old events give way in a cut after a crash as they do without one.

**What is left.** Beside a roomy backup or a stopped copy, an edge that starts while it is cut off has no limit until it hears a backup. So the tight copy may stop, and it may be the last one.

**Tests.** `TestAnEdgeThatStartsWhileCutOffKeepsToItsLastAllowance` was seen to fail without the fix, and `TestAStartRecallsNoAllowanceIfABackupWasRoomy` with its first form. `TestAStartWhileCutOffKeepsToNoAllowanceThatHasBeenLifted` guards the events.
`TestKnownIssueAnEdgeThatStartsWhileCutOffBesideADeadRoomyBackupKnowsNoAllowance` shows what is left.
