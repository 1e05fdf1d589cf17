# An outdated Modify moved a restored reservation's revision

**Found by** a model reading the code, and confirmed in the simulator.

**How it showed.** After a lost disk, a late copy of an applied Modify was answered `outdated`, and yet gave the reservation a new revision. Its holder's next Modify, at the revision that it knew, was `aborted`.
The new revision could also pass one that was lost, which hides the lost change from a session.

**Cause.** Such a Modify went through the usual change with the entry's own terms. That does nothing to an ordinary entry that lies on its path, but any change of a restored one is written, and each written Modify moves the revision.

**Fix.** It is answered as a Get would be, with `outdated` set (`edge/revision.go`). Keeping only the revision was not enough: the late copy would still have made the entry ordinary, and so have outranked a later change in a backup's copy.

**Cost.** The repeat of a Modify no longer confirms a restored reservation, which reads as `unconfirmed` until it is renewed.

**Test.** `TestAnOutdatedModifyLeavesARestoredReservationAsItIs`.
