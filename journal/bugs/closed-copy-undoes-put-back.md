# An old closed copy undid a declaration

A model tester of the operator's tools found it, with `closed-copy-undoes-put-back.py`.

**How it showed.** The backups' snapshots were taken while an edge was stopped. The fleet was put back, and that edge was declared before the others. A live id gave `not_found`, and a link of 1,000 Mbps carried 1,900.

**Cause.** A declaration only took the start's proof away. The closed copy gave it a new one, which the old ledger confirmed, so the refounded steward took the edge's word.

**Fix.** The log keeps the declaration (`Record.Declared`) until a new incarnation is vouched for. Meanwhile a closed copy is merged like any other.
A declaration can also come when the copy has replaced the book, and is being written to the log. The takeover then finishes, and the run is disproved before it can be vouched for.

**Tests.** `TestAnOldClosedCopyDoesNotUndoADeclaration` and `TestADeclarationStandsAtEveryMomentOfTakingOverAClosedCopy` in `edge`, and two about restarts in `recovery/declared_test.go`. All failed before.

**Cost.** A declared edge is fenced even if its backups hold its true close. The log has one more optional field.

**What is left.** An edge with a new disk that is left out of the declarations still believes such a copy. When it starts, nothing tells this from an ordinary disk swap, so the manual has every node declared.
`TestKnownIssueANewDiskThatIsNotDeclaredWithItsFleetBelievesAnOldClosedCopy` shows it.
