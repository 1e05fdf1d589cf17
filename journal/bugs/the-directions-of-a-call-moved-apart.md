# The two directions of a call moved apart

**Found by** a model tester, with Rx on real processes of 0.9.0.

**How it showed.** A detour had room for 60 of 120 calls. About 90 were hung up, and it was left half empty.

**Cause.** Each direction has its own queue, and both went by the slots of the book. So the two directions filled with halves of different calls.

**Fix.** Every queue goes by the time of the admit, the oldest first. A pass that gets quota halfway begins again at the oldest, during the move's first second.

| Order | Whole calls, of 600 that fit | Of 3,000 that fit |
| --- | --- | --- |
| By slot | 306 and 310 | Not run |
| Oldest first | 600 | 2,324 and 1,560 |
| Oldest first, and no pass overtakes | 600 | 3,000 |

Those are two seeds in the simulator. I first took the revision for a count of admits, to order those of one step. It is a time, and orders nothing more.

**Options.** The book could tie a batch's reservations together, but that is a new field in every record, and a move would have to hold two routes' quota at once. The gateway could abort half-moved calls one by one, so that the others complete. That helps only Rx, and keeps calls waiting on a cut fibre.

**Cost.** Only a reroute pays: a heap of 24 bytes for each reservation, in place of a list of 16, until its first turn.

**What remains.** Calls that were admitted in one step have no order among themselves. Edges that compete for a detour can each get more of one direction than of the other, and calls whose two rates differ can fill the directions unevenly.

**Test.** `TestTheTwoDirectionsOfACallMoveTogether`.
