# Edges that missed new machines never returned

**Found by** a model tester, on real processes.

**How it showed.** Four edges of seven were away while every steward machine was replaced and retired. Back and connected, they answered nothing for the 75 s watched.

**Cause.** An edge took a plan only from a machine that its own plan names, or from most of a jury, on which the other stale edges sat.

**Fix.** A certificate already says whether its node speaks for the cluster. A node now takes a plan, and nothing else, from such a peer if its own plan does not list that one. It asks for the plan whenever it ignores that peer's words.
Once a machine has been dropped, the members of `core-s1` ping every node until it has shown them a current plan. The same case now ends within seconds.

Going back to no machines leaves nobody with such a certificate. So every draining machine then pings, and `retire` keeps the last until each active edge has the plan.

Two options were weighed and not built. If stale jurors abstained, two stolen keys would do in a fleet of any size. If every `retire` waited for every edge, one dark edge would block it, and machines that die would still strand their edges.

**Cost.** After a machine has been dropped, each process of a member of `core-s1` greets every node once, 32 a second, and dark nodes again and again. An edge waits for its turn in that round. The key of a later machine, even a revoked one, is believed by an edge that has yet to hear of that machine.

**Test.** `TestEdgesThatMissedTheReplacementOfEveryMachineReturn` and `TestTheLastStewardMachineIsNotRetiredWhileAnEdgeBelievesOnlyMachines`. `TestAnEdgeTakesNoPlanFromAnEdgeThatItHasNotHeardOf` guards the other side.

**What is left.** If the last machine is given up with `--disk-lost` while most edges are away, those need new folders. The edges that know more look like thieves.

**In chaos.** The simulated operator used to give a new folder to any machine that could not learn the plan, which hid such hangs. Without that, 2 of 1,500 seeds stuck. In both, `core-s1` had lost its majority and every machine the plan.
The real `refound` carries the plan from the cluster's folder there. The simulated one now does too, and issues no folders.

## A second reading

A model tester read the fix, and tried these in the simulator. Revoking or retiring gives a key nothing that it lacked. But the fix lets two kinds of key reach nodes that they did not reach before.

- **A later machine's, after its retirement or revocation.** The node that missed the addition missed that too. It was already open to the former machines that its own plan names. By the code, a machine whose addition a refounding undid is unknown even to current nodes, until its id is used again.
  A node that reaches nobody else cannot tell such a key from a true successor's. One that reaches a machine of its own plan could prefer that one's word, which was not tried. The fix stays, since the hang needed no theft.
- **An edge's, from a time without machines.** Its certificate says that it speaks for the cluster, as a machine's does. The cure is a mark that only machines get.

The argument under "What is left" holds: a minority of edges that offer a plan without machines is just what thieves would send.

## Undone

**The bug is open again.** The fix, 46fc88e1, traded a hang that an operator can avoid for a way in which one stolen or retired key takes over a node. It was taken out whole, with `retire`'s guard and their tests.
87e1248b has the two tests that showed those holes. A second attempt must turn both into guards.

## Fixed by signed plans

[Signed plans](../signed-plans.md) cure this from feature version 8, and `edge-that-missed-a-change-of-machines-never-returns` held in one run. It is the signed plan that says who is a later machine, and not a certificate.
So neither a retired machine's key nor an edge's can give a node any tokens or nodes that an admin has not signed. `TestNoNodesKeysChangeThePlan` guards that. A retired machine can still give a node that never heard of it an older genuine plan, with false outages.
