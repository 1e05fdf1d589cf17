# A log that grew beside a roomy backup outgrew the tight one

This bug is open, and no fix was tried.

**Found by** a model tester, with `roomy-backup-dies-beside-a-long-log.py`.

**How it shows.** One backup was roomy and one was tight, and both kept up through 70,000 renewals. The roomy one died. The other's copy stopped within 100,000 more, and a lost disk then took 100 of 100 admits, although the reservations fit its disk.

**Cause.** One roomy backup lifts the [allowance](bug-uneven-regions-wedge-copies.md). When that one dies, the tight copy may have no room for the old log and a new base together. A stopped copy begins again only once another backup has a whole one.

Keeping to the tighter backup at all times would prevent it, but one small disk would then cost events in plain use.

**Test.** `TestKnownIssueALogThatGrewBesideARoomyBackupOutgrowsTheTightOne`.
