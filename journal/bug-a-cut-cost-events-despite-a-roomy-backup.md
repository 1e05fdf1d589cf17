# A cut cost an edge its events although a running backup had room

**Found by** a model tester of commit ae7d6f42, which brought it in, with `cut-off-edge-drops-events.py`. No release has it.

**How it showed.** One backup was roomy and one was tight, and both ran throughout. The edge was cut off for 5 s and served 8,500 renewals. After a later clean restart, about 31,000 of 80,500 events were left.

**Cause.** With both backups silent, the edge kept the tight one's [allowance](bug-uneven-regions-wedge-copies.md) and left the roomy one out.

**Fix.** A roomy backup counts as away only once another has gone on answering without it (`Shipper.Roomy`). The script keeps all 80,500.

**Cost.** The log has no limit during such a cut, as before it, so the tight copy may stop when the cut heals.

**What is left.** A restatement does not wait for a roomy backup. If that one starts a second late in an upgrade, the edge goes by the tight one, and a later restart kept 46,718 of 72,000 events (`upgrade-with-late-roomy-backup-drops-events.py`).
The same commit brought this in. To count an unheard backup as roomy could stop both copies where both are tight, which loses admits. A wait was not tried.
`TestKnownIssueARestatementDoesNotWaitForARoomyBackupThatStartsLate` shows it.

**Tests.** `TestACutCostsAnEdgeWithARoomyBackupNoEvents` was seen to fail without the fix. `TestABackupThatWentAwayBeforeACutDoesNotLiftTheAllowance` bounds it.
