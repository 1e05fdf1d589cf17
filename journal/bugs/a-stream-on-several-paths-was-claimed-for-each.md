# A stream on several paths was claimed once for each

**Found by** a model tester, in random fibre cuts on real processes. 0.7.0 has it too.

**How it showed.** A stream of 200 Mbps had members on three paths with one protection, which had 100 free. Fifteen sessions of 20 Mbps were ended for it, where five were enough.

**Cause.** A move's load is the sum of its routes', and each has the stream. Only the sum of all the edge's streams capped that, so any other stream let the error through.

**Fix.** A pass counts each group that it leaves behind once, and lesser classes give way for no more. Where the room is too little for all, [the heirs](sessions-gave-way-for-more-than-could-move.md) were counted so already.

Paths that gain different links are different moves, and at first each still claimed the stream on a link that they share: 15 sessions ended again. To leave it to one move would depend on that one's other links.
So each move names the groups that it claims for, and the edge reports no more for a class than their union.

**Cost.** A stranded move keeps a map of its groups. Where several wait for one link, the union is worked out after each pass, in one step. Nothing was timed.

**Tests.** `TestSessionsGiveWayOnceForAStreamOnSeveralPaths` and `TestSessionsGiveWayOnceForAStreamWithTwoProtections`, in each of which 30 gave way before and 10 do now. On real processes five give way in both cases.

A second model reader finds the new test stricter than the one that it replaced, and [two cases that stay](streams-are-claimed-for-more-than-they-add.md).
