# A regain undid a saved Modify after a power loss

**Found by** a model tester, on real processes (`regain-undoes-saved-modify.py`).

**How it showed.** Another caller moved a 25 Mbps reservation to another path at 2 Mbps. The edge was off while the expiry passed. The holder got `data_loss`, regained it, and had 25 Mbps on the old path.

**Cause.** The edge kept [last terms](a-regain-undid-a-modify.md) only for an entry that had been changed since it was restored.

**Fix** (`edge/lastterms.go`). It keeps them for any entry that lapses as overdue, if its revision has moved since its admit. A later lapse on other terms drops them.

**Test.** All three stories of `TestARegainKeepsASavedModifyOfAReservationThatLapsedDuringAnOutage` fail without it.

**Cost.** About 96 bytes for each, until it is regained or the doubt ends. No format changes.

**What is left.** A whole book can lapse at once, and regains must not then be refused for memory. So such terms are kept for at most a sixteenth as many ids as the endings have room for, and past that a regain sets its own (`TestKnownIssueRegainsUndoSavedModifiesOnceTooManyHaveLapsed`).
They are forgotten in the same cases as other last terms.
