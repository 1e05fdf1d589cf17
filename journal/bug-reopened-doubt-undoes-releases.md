# A reopened doubt let a late backup undo releases

A model tester of starts and stops found it, with `reopened-doubt-undoes-release.py`. It came with [an earlier fix](bug-put-back-doubt-ends-by-old-max-ttl.md).

**How it showed.** `max_ttl` was raised after a snapshot. The fleet was put back and declared, but for one backup, which was off. Callers released 20 lost reservations, and the doubt ran out by the old `max_ttl`. `refound` reopened it, the backup returned, and all 20 were live again.

**Cause.** An edge drops its endings when a doubt runs out, since all that a copy holds has expired by then. That is not so if the snapshot's plan measured the doubt. A second doubt, as after a power loss, read such a copy in the same way.

**Fix.** When a doubt runs out between a declaration and its refounding, the log shuts out what copies hold of earlier incarnations (`Word.Shut`).
Keeping the endings was weighed and dropped: most declarations are never followed by a refounding, so they would grow for as long as a backup is away.

**Test.** `TestALateBackupUndoesNoReleaseOfADeclaredDoubtThatRanOut` in `edge` failed before, for a refounding and for a power loss.

**Cost.** Such a backup no longer restores the reservations that were not released either. In the reopened doubt they give `data_loss`, and the fence holds their bandwidth.
If the edge loses its disk and reads that backup first, they are restored until the other copy shuts them out again. They then give `data_loss`, and not `not_found` (`TestAReservationOfAShutOutCopyThatIsReadFirstStaysInDoubt`).

**What is left.** An edge that is declared only after its doubt has run out has shut nothing out, so a late backup still undoes its releases (`TestKnownIssueALateBackupUndoesAReleaseOfADoubtThatRanOutBeforeItsDeclaration`).
