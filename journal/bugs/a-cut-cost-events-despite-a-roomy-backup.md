# A cut cost an edge its events although a running backup had room

**Found by** a model tester of commit ae7d6f42, which brought it in, with `cut-off-edge-drops-events.py`. No release has it.

**How it showed.** One backup was roomy and one was tight, and both ran throughout. The edge was cut off for 5 s and served 8,500 renewals. After a later clean restart, about 31,000 of 80,500 events were left.

**Cause.** With both backups silent, the edge kept the tight one's [allowance](uneven-regions-wedge-copies.md) and left the roomy one out.

**A fix that was undone.** In commit ceefe15c a roomy backup counted as away only once another had gone on answering without it, and the script kept all 80,500.
A model tester of that change had the roomy one die during the cut (`dead-roomy-backup-counts-through-a-cut.py`). The log outgrew the tight copy, and a lost disk took 100 of 100 admits.

A cut-off edge cannot tell whether its roomy backup lives, so it risks either events or admits. It now gives up the events.

**What is left.** A restatement does not wait for a roomy backup. If that one starts a second late in an upgrade, the edge goes by the tight one, and a later restart kept 46,718 of 72,000 events (`upgrade-with-late-roomy-backup-drops-events.py`).
The same commit brought this in. To count an unheard backup as roomy could stop both copies where both are tight, which loses admits. A wait was not tried.
`TestKnownIssueARestatementDoesNotWaitForARoomyBackupThatStartsLate` shows it.

**Tests.** `TestKnownIssueACutCostsAnEdgeWithARoomyBackupItsOldestEvents` is expected to fail. `TestARoomyBackupThatDiesInACutDoesNotLiftTheAllowance` fails with the undone fix.
