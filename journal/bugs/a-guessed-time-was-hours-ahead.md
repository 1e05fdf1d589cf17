# A guessed time was hours ahead

**Found by** a model tester, on real processes ([the trial](../trying-giving-way-and-the-export.md)). [Dating events by the wall clock](a-release-was-dated-too-early.md) had brought both cases in.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An edge with a sound wall clock booted beside one neighbour, whose clock was an hour fast. Its release was dated an hour late, for good. | The guess was the latest of all opinions, even that of a peer which was itself unsure. | It is the edge's own wall clock, as the manual says. |
| A cut-off edge's wall clock was five hours fast for two seconds, in which a call ended. When the edge later died, the Rx gateways refused to refresh its other calls. | A gateway took each event's time for one that the edge had passed, and so took those calls for expired. | It passes over a time that is marked as unsure. |

**Cost.** An edge whose own wall clock is behind no longer borrows a better guess from a peer.

**Tests.** `TestANeighboursFastClockDatesNoRelease`, `TestAnEventWhoseTimeIsAGuessShortensNoCall`.
