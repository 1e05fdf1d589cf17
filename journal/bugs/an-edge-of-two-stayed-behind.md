# An edge of two stayed behind after the steward machines were removed

Chaos seed 501000248 ended `stuck`. A cluster at feature version 7 had two edges and one steward machine. While one edge was down, the machine was removed from the topology, and then lost its disk. The stewards were refounded on the other edge.

The first edge came back with a plan that believes only the machine, and has no seal. The machine had gone back to that same plan. So each of the two had only one edge's word that edges may now speak for the cluster, and that is just what [a thief of its key](../an-edges-key.md#what-it-costs) would say.
They refused the plan for good, which is right in the other history. There is no fix, and a third edge or a signed plan each avoid it.

The remedy is a new folder for the node that is behind. Chaos's operator already carried a plan to a wiped machine with `refound`, but that needs a machine which is still in the topology.
It now issues a folder 20 s after the faults, and only to a node with an unsealed plan for which exactly one node, an edge, has the news of the removal. The cluster must still come back whole, within the same minute.

`TestKnownIssueAnEdgeOfTwoThatMissedTheMachinesRemovalStaysBehind` shows the issue, the remedy and both ways to avoid it.

## A second attempt

A new folder is an operator's remedy, so a model looked again for a fix in the product.

| Option | What came of it |
| --- | --- |
| Believe a jury of one, once the machines have failed to answer | Built, by dropping the second vote from `tallyPlan`. The edge then took the plan. But `TestOneKeyGivesAMachineFromBeforeSigningNoPlan` failed: one stolen edge's key could give a node any topology. Undone. |
| Have the machine tag the plan that removes it, for the absent edge to check | That is a new field, and at feature version 7 nothing new may be sent. At 8 the plan is signed, which already ends the problem. |
| Have `apply` refuse to remove the last machine while one of two edges is away | Not built. It refuses what 0.8.0 allows, and an edge that later goes back to its old folder is in the same state. |

So the problem stays until `finish-upgrade`, and so does the remedy in chaos. The summary counts each folder that it issues.
