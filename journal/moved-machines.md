# When addresses change, and when one node has two processes

## Every address changes

A plan is committed by Raft, and Raft needs members that can reach each other. If every address has changed, the plan that would say so cannot be committed.

| Option | Why, or why not |
| --- | --- |
| Let `apply` force a plan on one edge, and spread it by rank | Two forced plans could both spread, and the order of changes is what keeps link numbers safe. |
| Learn a peer's address from the connections that it makes | Nobody can make the first one, and the source address is wrong behind NAT. |
| Suggest addresses to the transport, outside the plan | Chosen. |

The edge that `apply` reaches sends the table of new addresses straight to every node, and each dials those beside the plan's for ten minutes. The plan then commits in the usual way.
A suggestion needs no agreement and no disk, because the handshake checks the node's id: a wrong address finds nobody. It is not flooded from node to node, as that
would need an order among tables, and `apply` repeats it until the plan commits.

The addresses are dialled together and not in turn, since an old one that drops packets takes 10 s to fail. A third is tried too, the new host with the old port,
because a node that has not had the plan still listens there. A dial in progress ends when its address is replaced.

What is left: a node that was down for the change, and whose port changed as well, needs `--peer-listen` once.

## A clone and its original

A node wrote to a peer's newest connection. After a clone had connected, its original's reports were read, but every answer went to the clone. So the original never learnt that it was
superseded, and admitted from fenced quota for over a minute. Closing older connections would have set the two fighting with handshakes, and missed a connection that the
peer had dialled. A node now answers on the connection that it last heard from.

## The parts' clocks

One 400-machine run ended `clock unsure`, with a part 29 ms out. Each part took twenty readings of the judge's clock back to back, before and after the run. That is a few
milliseconds in all, at the two moments when every part acts at once. Readings are now spread at random, go on until one is within 1 ms or half of the lead has passed, and continue every 3 s during the run.
So the last good reading is usually from before the rush of uploads. [fleet-runs.md](fleet-runs.md) has the errors at full size.
