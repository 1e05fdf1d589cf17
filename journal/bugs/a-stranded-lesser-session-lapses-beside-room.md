# A stranded lesser session lapses although room will be left

**Found by** a model tester, in random fibre cuts on real processes with one protecting link.

**How it showed.** A cut stranded first-class calls and a lesser session of 5 Mbps. Sessions of 150 Mbps gave way for the calls. The small one got `KEPT` until it expired, and 10 Mbps then stayed free. It repeated in 4 runs of 4.

**Cause.** While a link is kept for a class, no lesser one moves onto it (`RoomToMove`). The last class also never waits for room, so it is not extended where it lies. Those that give way expire at about the same time as it does.

**Fix.** None was tried. The steward could say how much will be left over, and the edge extend that much where it lies.

**Test.** `TestKnownIssueAStrandedLesserSessionCannotRenewWhileRoomIsBeingMade` is expected to fail.

One more story of those 72 left 55 Mbps unused in 2 runs of 4, with an `owner_limit` and a restart of an edge. Its cause is not known.
