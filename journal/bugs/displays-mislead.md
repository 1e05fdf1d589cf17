# Four displays that misled

| Found by | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| A model tester of the operator's tools, status-hides-dead-draining-edge | Once `retire` had begun for a dead edge, `status` dropped the critical problem and `fence end`, with 80% of a link frozen for 4 h. | Problems went by health, and DRAINING came before every other. | A draining node's faults are reported beside the draining. `retire` says when the edge does not answer, and names `fence end`. | `TestADrainingEdgeThatIsDeadKeepsItsRemedy` |
| Model testers, the case `plans/forgotten-link-leaves-edge-silent` | A healthy edge was "out of touch with a steward" for good. | The ledger keeps an account whose last link is forgotten, and a restarted edge does not check in for it. | `status` and `headroom_steward_silent_edges` skip a silent, empty account of an edge that may hold none of that steward's links. | `TestAnAccountThatIsLeftOverSaysNothingOfAnEdge` |
| Model testers, the case `plans/link-hides-class-excess` | `headroom link` showed a class at 0 of 300 Mbps, while a cut-off edge had 800 live. | It compared only what edges in touch report. | It says that the class is still draining whenever `status` does. | `TestLinkSaysThatAClassDrainsWhileItsHoldersAreSilent` |
| Model testers, the case `fences/attest-takes-steward-for-node` | The advised `attest core-s1` did nothing for a node of that name. | Stewards were tried first. | A name that fits both is refused, and the advice has `edge:` or `steward:` before it. | `TestAttestRefusesANameOfBothANodeAndASteward`, `TestAdviceTellsANodeFromAStewardOfItsName` |

## Options that lost

- Giving a dead, draining edge the health SILENT would change what callers of `GetCluster` see, and hide the draining in its turn.
- Closing the left-over account in the ledger needs a new operation, and would forget the account's mark, by which the steward knows an old disk.
- Refusing nodes that are named like stewards would not help the clusters that have one, and a new region makes a new steward's name.

None of the fixes has a cost, except that a script which attests such a steward by its bare name must add `steward:`.
