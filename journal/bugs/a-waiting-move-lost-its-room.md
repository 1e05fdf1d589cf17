# A move that waited for its turn lost its room

**Found by** model testers, on real processes, first beside a dead edge and then with no other fault.

**How it showed.** An edge with 400 Mbps of television came back from a cut, during which room had been kept for it. Another edge's callers took that room at once, and the television was stranded on a full link. A reservation that was stranded for any reason had no room at all.

**Cause.** The steward freed the room when the edge said that it had the plan. Every class but the first asks for quota only after a roll call.

**Fix.** The edge [counts what it has yet to move](../room-for-moved-traffic.md), and the steward keeps that much from new requests of the same and the later classes.

**Cost.** Such requests are rejected beside a stranded reservation, on every link that its traffic fills. It needs feature version 9.

**Tests.** `TestAnEdgeThatReturnsMovesIntoTheRoomThatWasKeptForIt`, `TestNobodyTakesTheRoomWhileAnEdgeAwaitsItsTurnToMove`, `TestAStrandedFilmKeepsItsRoomUntilItEnds` and `TestAMoreImportantClassComesBeforeWhatIsStranded`.
