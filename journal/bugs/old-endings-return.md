# The endings of a doubt that was over came back at a start

**Found by** a model tester of the core, with `old-ending-revives-released.py`.

**How it showed.** A session was regained after its restored expiry had passed, and the doubt ended. Its id was released, and over a minute later the edge lost power. The session regained it again.

**Cause.** The edge forgot its [endings](../endings.md) in memory only, so a start replayed them until a compaction had run. They still called the reservation overdue, since a release outside a doubt records no ending that would outdate that.

**Fix.** Forgetting is logged, as a note of endings that holds none. A copy that is read later then lacks them too, as it would after any compaction.

**Test.** `TestTheEndingsOfADoubtThatIsOverDoNotReturnAtAStart` in `edge` fails without the fix.
