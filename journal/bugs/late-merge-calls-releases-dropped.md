# A merge called released reservations dropped

**Found by** a model tester, on real processes, with `late-merge-calls-releases-dropped.py`, which was lost.

**How it showed.** A new folder restored a reservation from a stale copy, and a later copy held its release. The event was `KIND_DROPPED`, which says that an operator ended it and its caller did not.
So it was for one that had expired, and for a former holder whose successor was regained.

**Cause.** An event's kind also chooses the tombstone. These ends need the uncertain one, and `Dropped` was the kind that gave it.

**Fix** (`edge/lateend.go`). A merge takes the kind from the copy's own event, and then logs the same tombstone as before, with records that exist already. A former holder that has not expired reads as released.
Get and Extend still give `data_loss`, since a lost admit may have used the id again. A regain still gives `not_found`, which ends a Go session.

**A trap.** Releases and expiries of restored reservations count as callers that do not renew, and so lessen the room kept for renewals. These ends came before the loss, and are not counted.

**Tests.** `TestALateCopyEndsAReservationAsItHadEnded`, `TestCopiesThatAreMergedAtAStartTellAReleaseFromAnExpiry` and `TestAFormerHolderThatMakesWayForARegainReadsAsReleased` fail without the fix.

**Cost.** A merge into a book with restored entries reads the copy's events once, in slices. Each such end logs up to two more small records.

**What is left.** If the copy no longer has the event, no record says how the reservation ended. It reads as dropped if a `fence end` has covered it, as expired if it was due by the copy's end, and otherwise as released. The first two can be wrong (`TestKnownIssueAReleaseWhoseEventIsLostReadsAsDroppedAfterAFenceEnd`).
