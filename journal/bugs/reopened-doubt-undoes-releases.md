# A reopened doubt lets a late backup undo releases

It is open. A model tester of starts and stops found it, with `reopened-doubt-undoes-release.py`. It came with [an earlier fix](put-back-doubt-ends-by-old-max-ttl.md).

**How it shows.** `max_ttl` is raised after a snapshot. The fleet is put back and declared, but for one backup, which is off. Callers release 20 lost reservations, and the doubt runs out by the old `max_ttl`. `refound` reopens it, the backup returns, and all 20 are live again, as `unconfirmed`. The fence holds their bandwidth.

**Cause.** An edge drops its endings when a doubt runs out, since all that a copy holds has expired by then. That is not so if the snapshot's plan measured the doubt. A second doubt, as after a power loss, reads such a copy in the same way.

**What was tried.** The log shut out what copies held of earlier incarnations. That [lost live reservations and overbooked a link](a-shut-out-copy-read-as-restored.md), so it was undone.
Keeping the endings was weighed and dropped: most declarations are never followed by a refounding, so they would grow for as long as a backup is away.

**Tests.** `TestKnownIssueALateBackupUndoesAReleaseOfADeclaredDoubtThatRanOut` shows it for a refounding and for a power loss. `TestKnownIssueALateBackupUndoesAReleaseOfADoubtThatRanOutBeforeItsDeclaration` shows it for an edge that is declared only after its doubt has run out.
