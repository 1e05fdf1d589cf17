# A new edge asked none of the edges that could vouch

A model tester found it on real processes (`sample-misses-the-served-edges.py`).

**How it showed.** Three edges ran with one steward machine, and an `apply` added 60 that were not started yet. An edge whose disk was then replaced renewed nothing, although the other two ran. With 100 added, the first of those was never served.

**The invariant.** One running node that knows the bar is enough, wherever it stands in the plan.

**Cause.** The inquiry asked a fixed sample of 16 nodes, all of them dark.

**Fix.** If the sample has not been enough for a second, each round asks 16 more nodes, the oldest first. Their bars count, but only the sample counts toward the half that can stand in for a bar. An invited steward machine uses the same inquiry.

**Test.** `TestANewEdgeFindsTheFewThatHaveServedAmongManyThatAreDark` fails without the fix.

**Cost.** A node that waits sends up to twice as many questions. No format changes.
