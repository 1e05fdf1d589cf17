# A late copy undid the Modify of a reservation that had lapsed

**Found by** a model tester, on real processes (`late-copy-undoes-modify.py`).

**How it showed.** A restored reservation was lowered from 8 to 2 Mbps, and lapsed at its stale expiry. A late copy then brought its extension, and it came back at 8 Mbps.

**Cause.** The book forgets the terms of an entry that lapses, so the merge had only the copy's.

**Fix** (`edge/lowered.go`). The event of the lapse still has the terms. If its revision is later, and it takes nothing that the restored entry does not, the entry gets its rate and revision. It is the same whichever history has the event.

The script still fails, since it demands that the reservation stays ended. That would lose a confirmed extension, which is why [an earlier fix](a-lapsed-entry-overruled-a-late-copy.md) was undone.

**Tests.** `TestALateCopyUndoesNoLoweringOfAReservationThatHasLapsed` and `TestALoweringOutlastsALapseBeforeTheCheckIn` fail without the fix. Two tests in the same file expected the old rate, and now expect the lowered one.

**Cost.** A merge that brings back an overdue reservation reads the edge's own events once, in slices.

**What is left.** A raise, a move or a change of group is still undone (`TestKnownIssueALateCopyUndoesTheRaiseOfAReservationThatHasLapsed`). Its bandwidth was freed at the expiry that its answer stated, and may be another's, so bringing it back could overbook the link.
A lowering is undone too once its event is gone, as after a further lost disk. A session sees the lower revision, and puts its own terms back.
