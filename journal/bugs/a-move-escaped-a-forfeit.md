# A move escaped a forfeit

**Found by** a model tester, on real processes.

**How it showed.** `fence end` ended a dead edge's reservations, and its path was rerouted. The edge returned, and for 3 s did not reach the old link's steward. All 500 moved, stayed live and renewed.

**Cause.** An edge learns of a forfeit from each steward, and ends what lies on that steward's links then. A move asked only whether its new links' stewards had been heard.

**Fix.** No reservation changes its links until the stewards of its old ones have checked the run in. That holds for the edge's own moves, an `Extend` that follows its path, and a `Modify`.

**Cost.** After a reboot or a refounding, a reservation cannot leave a link whose steward the edge has yet to hear, and may expire meanwhile. The edge cannot tell that from a forfeit. An edge that was checked in before a cut moves as before.

**Tests.** `TestNoMoveTakesAReservationOutOfAForfeitsReach` and `TestAReservationMovesOnceItsOldLinksStewardIsHeard`.
