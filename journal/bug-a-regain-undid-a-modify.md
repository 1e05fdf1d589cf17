# A regain undid another caller's Modify

**Found by** a model tester, on real processes (`regain-undoes-operators-change.py`).

**How it showed.** A session's renewals were lost with a disk. An operator moved the restored reservation to another path at 2 Mbps. Its carried expiry passed before the session's next renewal, and the session regained it on its old path at 25 Mbps.

**Cause.** A regain took its caller's terms, and the edge kept nothing of a lapsed entry but that it was overdue.

**Fix** (`edge/lastterms.go`). The edge keeps the terms of an entry that lapses at a [carried expiry](bug-modify-in-doubt-ends-sessions.md). A regain from an earlier revision gets those, as it would have if the entry were still live.
Refusing that regain would have ended a session whose extension had been confirmed.

**Test.** `TestARegainKeepsALaterModifyThatItsCallerHasNotSeen` fails without it.

**Cost.** About 96 bytes for each such reservation, until it is regained or the doubt ends. A start with endings reads its kept events once more. No format changes.

**What is left.** The log has those terms only in the event of the lapse. They are forgotten if the disk is lost again before the regain, or if the edge restarts after that event has been dropped
(`TestKnownIssueARegainAfterASecondLostDiskUndoesAModify`). A fix is possible, and was not tried: it takes a new record, which compactions restate and merges take.
