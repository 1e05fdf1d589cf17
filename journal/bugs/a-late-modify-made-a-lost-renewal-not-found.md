# A late Modify made a lost renewal `not_found`

**Found by** chaos, in 1 seed of 40,000.

**How it showed.** A replaced machine ran on, cut off. It had renewed a reservation in the tail, and modified it after the break. The restored copy expired, and an Extend that named the new revision got `not_found` while the fence stood.

**Cause.** The edge asked whether the revision was made after the break. What matters is whether the reservation was admitted after it.

**Fix** (`Precede` in `lineage/gaps.go`). It asks both. A revision dates its admit only to within a multiple of 2.4 hours, so an older reservation can still be mistaken for a new one.

The first form of the fix wanted the admit after the break. A lost session that is admitted again keeps its first date, so after its release it read as `data_loss`, and `TestASessionReservesAgainAfterALostDisk` failed.
The admit need now only follow the restored log. That left [a case with a former holder](a-former-holders-release-harmed-its-successor.md), which is fixed too.

**Test.** `TestARevisionThatAReplacedMachineMakesLaterIsNotDenied` fails without it.
