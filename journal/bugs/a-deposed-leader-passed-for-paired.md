# The checker believed a deposed leader that the edge was still paired

Chaos seed 700900747 ended in `worse-log` at 4c210a66: a break took a backup's copy, although the other half's disk had five more frames, which a paired leader had confirmed.

**The history.** A site was cut off from its backups. The leader's disk filled, and the other half took over as the cut healed. That half was a replaced machine which had run on. Its replacement, with an empty disk, evicted it 17 ms later, before it had sent the backups anything.

**Those frames were lost, and the guarantees allow it.** From its check-in the new leader is the only holder, and the edge is unpaired. Losing that half too is then a lone edge's lost disk: a fence covers the tail, and callers can tell.
The break could in principle have asked the half that was left behind. That would be a second way to choose a log, for the milliseconds in which a second fault can find the backups behind, and was not built then. [It has been since](a-break-erased-the-other-halfs-better-log.md).

**Cause.** The checker meant to allow this, and forgot how far the pair had got as soon as an unpaired run took a step. But the old leader had not heard of the takeover, and its next step put the figure back.

**Fix.** The rule ends when home checks in a later run, whoever has stepped last. `TestABreakMayPassOverOnlyASilentHalfThatHasBeenLeftBehind` shows both sides, and the planted bug that lets the shorter log break is still caught.
