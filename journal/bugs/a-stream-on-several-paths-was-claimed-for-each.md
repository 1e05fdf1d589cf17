# A stream on several paths was claimed once for each

**Found by** a model tester, in random fibre cuts on real processes. 0.7.0 has it too.

**How it showed.** A stream of 200 Mbps had members on three paths with one protection, which had 100 free. Fifteen sessions of 20 Mbps were ended for it, where five were enough.

**Cause.** A move's load is the sum of its routes', and each has the stream. Only the sum of all the edge's streams capped that, so any other stream let the error through.

**Fix.** A pass counts each group that it leaves behind once, and lesser classes give way for no more. Where the room is too little for all, [the heirs](sessions-gave-way-for-more-than-could-move.md) were counted so already.

**Cost.** A pass keeps a map of those groups while it runs. Nothing was timed.

**What is left.** Paths that gain different links are different moves, and each still claims the stream on a link that they share.
One could leave it to the other only while that one claims it too, which depends on its other links. That was not built.

**Tests.** `TestSessionsGiveWayOnceForAStreamOnSeveralPaths`, in which 30 gave way before and 10 do now. `TestKnownIssueSessionsGiveWayTwiceForAStreamWithTwoProtections` shows the rest.
