# An apply went with a superseded clone

**Fixed while the clone runs.** A model's sweep found it, with `headroom sim --chaos --seed 51007322`. It was not run on real processes.

**How it showed.** `over-limit`: an edge had 52,000 kbps in hand for a class whose limit was 30,000. The cluster had one edge and one steward machine.

| Time | Step |
| --- | --- |
| 0.66 s | The steward machine is cloned. The original restarts, and its canvass waits. |
| 4.41 s | The edge's disk stops saving. |
| 4.49 s | The clone commits and adopts version 2, which adds the limit. The edge hears of it, but cannot save it. |
| 4.51 s | The original ends its canvass, and leads under version 1. Its start is in doubt, so it begins a later incarnation. |
| 5.73 s | The clone hears of that incarnation, and exits. |
| 7.70 s | The edge restarts. No process has version 2 now. |
| 8.19 s | The original grants under version 1. |

**Cause.** A steward's only member commits a plan on its own disk alone. If two copies of a node run, the later start wins, whatever the other has committed.
A canvass notices a plan that some node has saved, or a promise that some edge has taken. Here there was neither.

It is the mirror of [an `apply` through the original](new-node-heeds-the-original.md). There the loser's plan outranks the winner's, and here it is lost.
The check is right: the clone's ledger showed that the limit was in force with nothing to drain, so an operator could rely on it.

In this seed the edge also lost power before it had written the clone's bar, so both machines led in term 4001. That is a [known gap](lone-member-cloned.md), and not the cause: the story below loses no bar.

**Why it was not fixed at first.** To the original and the edge, this is a reboot with no clone and no `apply`. None of these was built:

| Option | Verdict |
| --- | --- |
| Confirm a plan only once another node has saved it | A lone machine whose edges are dark or full could take no `apply`, which may be the remedy. A weaker form was tried and undone for that reason. |
| Keep the rank of a plan that was heard of in the boot mark, and hold up the canvass for it | A power loss forgets it, and a cut-off edge never hears it. If the plan is gone, the steward would stay stopped. |
| Let the clone run on until its plan has spread | It may be powered off at any time, and the original grants meanwhile. |

`apply` names the running nodes that have not saved a change. Repeating it restores the lost one, but evicts nothing that was admitted meanwhile.

**What changed.** A steward machine no longer runs an edge, so nothing stops the clone when the original starts. It loses the lead, but goes on offering its plan.
`TestAnApplyThatNoEdgeSavedOutlastsTheReturnOfAClonesOriginal` was the known issue's story.

**What is left.** If the clone is powered off before any other node has saved the plan, no disk or process that remains differs from a plain reboot's. Only refusing the `apply` could help, which is the first option above.
`TestKnownIssueAnApplyThatNoEdgeSavedGoesWithAMachineThatIsPoweredOff` shows it.
