# A regain undid an end that the log had

**Found by** a model tester, on real processes. Each takes only a power loss, with no record lost. The tests are in `core/edge/seen_ends_test.go`, and fail without the fixes, for a lost disk too.

## A release after quick changes

**How it showed** (`quick-release-is-regained.py`). Reservations got 400 Modifys each, and were released just before the loss. A minute later all 10 were regained.

**Cause.** [The rule](power-loss-revives-a-session.md) asked whether the log reaches the revision's time, and quick changes take a revision ahead of the clock.

**Fix.** A log that has the first admit and lacks the reservation has seen it end, whatever its later revisions. A revision's high bits give that time (`Revision.Admitted`).
Later incarnations must still be covered up to the revision's own time, since one of them may have let the reservation be regained.

**What is left.** Those bits repeat every 2.4 hours, and the latest time that fits is taken. So the old answer remains if a reservation's age at the loss is short of a multiple of that by less than its revision's lead.
It also remains if the edge starts and is lost again within that lead. Neither has been seen.

## An expiry whose capacity was still held

**How it showed** (`seen-expiry-is-undone.py`). Regains of expired reservations got `not_found`. The edge lost power within 65 ms, and then admitted them.

**Cause.** An entry stays in the book for that long after its expiry. It was restored, and lapsed as one whose extension may have been lost.

**Fix** (`sawExpire`). If the log has all that the edge did from the entry's last change until its expiry, it is not marked as overdue. Its regain is then judged as if it had lapsed within the log.
An entry that lapses while the copy which brings it is still being merged is overdue as before, since the copy's reach counts only at the end.

**Cost.** None, and no format changes.

**A test that changed.** `TestAReservationWhoseExtensionIsLostCanBeRegainedUnlessItWasReleased` expected `data_loss` for the regain of a reservation whose release the copy holds, because the copy ended within a revision's 4 ms.
It now expects `not_found`, which is the true answer. The regain is refused either way.
