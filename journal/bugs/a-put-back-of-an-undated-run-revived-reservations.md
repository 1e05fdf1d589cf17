# A put-back of a run from before feature version 6 revived released reservations

**Found by** reading, when [lasting tombstones](../lasting-tombstones.md) were built.

**How it showed.** After `put-back` on such a running edge, a Reserve that named the revision of a reservation which that run had released was admitted.

**Cause.** That run's log does not say when it began, so all that it admitted is dated like the tail.

**Fix** (`RegainNothing` in `store/lives.go`). The edge cannot tell the two apart, so it refuses both. It leaves the tombstone that stands for all of a tenant's lost ids.

**Cost.** Sessions that such a disk has really lost get `data_loss` for good, and need a new id. No format changed.

**Test.** `TestAPutBackOfARunFromBeforeAnUpgradeRevivesNoReleasedReservation` showed the bug as a known issue. The simulator's checker no longer excuses a revival on such an edge, and excuses a refused regain there instead.
