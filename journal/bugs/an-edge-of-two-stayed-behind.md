# An edge of two stayed behind after the steward machines were removed

Chaos seed 501000248 ended `stuck`. A cluster at feature version 7 had two edges and one steward machine. While one edge was down, the machine was removed from the topology, and then lost its disk. The stewards were refounded on the other edge.

The first edge came back with a plan that believes only the machine, and has no seal. The machine had gone back to that same plan. So each of the two had only one edge's word that edges may now speak for the cluster, and that is just what [a thief of its key](../an-edges-key.md#what-it-costs) would say.
They refused the plan for good, which is right in the other history. There is no fix, and a third edge or a signed plan each avoid it.

The remedy is a new folder for the node that is behind. Chaos's operator already carried a plan to a wiped machine with `refound`, but that needs a machine which is still in the topology.
It now issues a folder 20 s after the faults, and only to a node with an unsealed plan for which exactly one node, an edge, has the news of the removal. The cluster must still come back whole, within the same minute.

`TestKnownIssueAnEdgeOfTwoThatMissedTheMachinesRemovalStaysBehind` shows the issue, the remedy and both ways to avoid it.
