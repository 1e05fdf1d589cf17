# An edge's key is not the cluster

Edges stand in street cabinets. Reading each path from a peer's connection to a change showed five ways in which one
edge's `node.pem` was as good as the admin's token:

| The holder could | Because |
| --- | --- |
| Change the topology and the tokens | Any node took a later plan from any peer. |
| Write a steward's books, or stop another edge | Raft's messages and a leader's words were taken from any node. |
| Learn the admin's token | A command picked any edge to talk to, and a forwarded order carried the token. An edge that refused the callers' token was sent the admin's instead. `fence end` even sent it to the dead edge's address, to see whether that ran. |
| Have an operator commit its plan | It could say that it led `core-s1`, or had the newest plan, and the next change was made from that. |
| End its own fence, or declare any link down | Its reports passed those words on, and the steward believed them. |

## The choice

| Design | Why, or why not |
| --- | --- |
| The operator signs each plan and order | Tokens are bearer secrets of which the cluster has only hashes, so every credential would have to be issued again. An edge that is far behind may not know the signer. |
| The ordering machine signs each plan | Edges could go on passing plans on. But a signature must outlive its certificate, the CA and a revocation, and a whole plan is encoded anew by whoever sends it. It does nothing for the other four ways. |
| **Judge each message by its sender** | The transport already proves the sender, and the plan says who is a machine. It needs one field and no cryptography, and runs in the simulator. |

The first two were weighed and not built.

`Plan.MachinesOnly` says that no edge is a member of any steward. `init` sets it if there are steward machines. In any other
network the machine that orders changes sets it once the last steward has left the edges. It cannot be derived from the plan, since
members move without a change of plan. While it is set:

- `node/sender.go` lists what an edge may say. A new message is refused until it is listed.
- Edges still tell each other of a new version, and then fetch it from a machine. If no machine gives it within about three seconds,
  the node asks nine edges from all over the topology, and takes what most of them, and at least two, offer alike. The first version lacked this, and
  the test that wipes every machine showed the dead end: only the edges had the plan, and the machines refused the admin's token for knowing of a later one.
  A network's only machine asks them at once. When it too waited, a clone's original granted by its old plan in 13 seeds of 20, where that had been 1.
- A token goes only to machines. The one that acts checks it, and an edge gets the machine's word.
- A fence ends only if the leader has the operator's word from a machine. That is kept in memory, and the command can be repeated.
  Committing it would have taken a ledger operation that does nothing but wait for a report.
- A steward takes links' states from edges only after a refounding, and only those from before it.

## What it costs

- `refound` needs one steward machine, if only on a new folder. It goes on from the newest plan that a machine or the cluster's folder has.
- If every machine loses the plan and only one edge has it, that edge looks just like a thief. The machines then need new folders. Chaos found this in 2 of 400 seeds, and its operator now issues them.
- The keys of most of those nine edges together can still change the plan. Two keys do in a network of three edges.

## What the holder can still do

It can lie about its own reservations, and so overbook or hoard its own links. It can read the plan, the status and the copies that it
keeps, and it sees the tokens of callers who use it. As a witness it can stop things: a made-up promise voids a steward's books, a
made-up position fences an edge that it backs up, and a made-up version keeps a node that starts unsure of its tokens. An edge
that breaks may restore a copy that it has forged. These follow from believing a witness, which is what keeps an old disk from overbooking.
`cert revoke` ends them all.
