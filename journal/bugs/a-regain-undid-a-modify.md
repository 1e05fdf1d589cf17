# A regain undid another caller's Modify

**Found by** a model tester, on real processes (`regain-undoes-operators-change.py`).

**How it showed.** A session's renewals were lost with a disk. An operator moved the restored reservation to another path at 2 Mbps. Its carried expiry passed before the session's next renewal, and the session regained it on its old path at 25 Mbps.

**Cause.** A regain took its caller's terms, and the edge kept nothing of a lapsed entry but that it was overdue.

**Fix** (`edge/lastterms.go`). The edge keeps the terms of an entry that lapses at a [carried expiry](modify-in-doubt-ends-sessions.md). A regain from an earlier revision gets those, as it would have if the entry were still live.
Refusing that regain would have ended a session whose extension had been confirmed.

**Test.** `TestARegainKeepsALaterModifyThatItsCallerHasNotSeen` fails without it.

**Cost.** About 96 bytes for each such reservation, until it is regained or the doubt ends. A start with endings reads its kept events once more. No format changes.

## A second lost disk

The log has those terms only in the event of the lapse, so they were forgotten if the disk was lost again before the regain.

**Fix** (`recallTheirLastTerms`, in `edge/histories.go`). A merge reads them from the copy's events, and keeps the later of two. No format changes, and a merge of a copy with endings reads its events once more, in slices.

**Test.** Both stories "after a lost disk" of the test above fail without it. It was not run on real processes.

**What is left.** The merge does not log those events again. So the terms are still forgotten if the edge restarts between that merge and the regain (`TestKnownIssueARegainAfterASecondLostDiskAndARestartUndoesAModify`),
or if it restarts or loses its disk after the event has been dropped. A record of their own would mend both, and was not built. There can be one for every restored reservation,
so it needs a phase of compaction, a part in finishing an unfinished one, and a share of the room that a full disk holds ready. A mistake there wedges a log.
