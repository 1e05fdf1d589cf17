# A box that tried again kept its own id barred

**Found by** a model tester, who ended two boxes' reservations with `headroom release`, and had each open, tune and release a session every 5 s.

**How it showed.** They got `ID_ENDED` for as long as they tried, on an empty link. The manual says that this lasts a minute.

**Cause.** Each failed session sent a `Release` with its sequence. That must bar the sequence for a minute, and an id has one tombstone with one time. So it began the operator's minute afresh, for every sequence.

**Fix.** The two times now have a tombstone each. The id's own takes the sequence and the new minute. A second, under a narrowed key, keeps the id closed to all until the first time.
A node of 0.9.0 passes over the second tombstone. A model tester put an edge back to that release, which then admitted an id seconds after an operator had released it. So the fix waits for feature version 9.
Keeping the sequence in the second tombstone instead would have 0.9.0 let a late copy in.

Not prolonging the tombstone at all would let a late copy of the released sequence in. Replacing the bar would let any box undo an operator's release at once.
Mending the clients alone would leave every caller that releases whatever it has asked for, as the manual advises.

**Cost.** An `Ensure` of an id that was released in the last minute takes one more lookup.

**Tests.** `TestABoxThatTriesAgainDoesNotProlongItsOwnBar` and `TestBeforeTheUpgradeIsFinishedAClosedIDIsClosedByItsOwnTombstone`.
