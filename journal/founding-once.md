# Only one machine of a node founds a refounded steward

## The problem

Chaos seed 9403001142, one of 245,366, ended with two ledgers. Each could have granted the whole capacity.

1. All three nodes of a cluster had been given to new machines. The old ones were powered off for a refounding, and booted again as it was ordered.
2. Both machines of node 0 founded the steward under the same replica id. So did the new machine of node 1 and the old one of node 2.
3. The other machines of nodes 1 and 2 answered that they had no replica, just as an emptied member does.
4. Each machine of node 0 heard from one founder and one empty machine, and formed a majority with that founder.

The first reading called this the documented case of one member cloned and a second emptied, and changed nothing. But nobody cloned a disk, and the operator attested nothing false,
since `refound` allows a replaced machine to have been rebooted. The cause is that a plan names nodes, and two machines can be one node.

## Options

| Option | Verdict |
| --- | --- |
| Have the operator attest that replaced machines stay off | A narrower assumption, and one that a machine with a service left enabled breaks by itself. |
| Let only a process that ran before the order found | A rebooted old machine may have done so too. |
| Name each founder's disk in the plan | Not built. It would survive a restart, but changes a stored format, and a clone has its original's name. |
| Always refound on one node, and let it recruit the rest | Not built. For a moment every ledger would rest on one disk. |
| **Give the order to each founder's process, and let no other found** | Shipped. A steward of one already worked so, and its special cases are gone. |

The service shows the plan to the founders first, and proposes it only if most of them answer. One that missed the order is replaced like any emptied member.

## What it costs

The order is kept in memory. If most founders restart between taking it and hearing the plan, the steward has no leader, and `refound` must be run again.
Before, founders that were dark at the time founded the steward when they came back, and `TestFoundersThatLosePowerBeforeTheirFirstElectionFoundTheSteward` asserted that.
The service now refuses such a refounding, so those two cases use a steward that `apply` adds, with the same faults and limits. `TestARefoundingWhoseFoundersLosePower` covers both sides of the window.

A steward that `apply` adds is founded without an order, since `apply` must work while nodes are dark. Its founders [bid for their places](bugs/added-steward-founded-twice.md) instead.

Chaos used to hold back a refounding while most founders ran twice. It no longer does.
