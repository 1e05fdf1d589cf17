# Sending changes of the plan

## The problem

Any change to a plan of 1,000 edges, even a new token, stalled admits for 70 to 300 ms. Every node decoded 2 MB, checked all of it, copied it and saved it. At 10,000 edges
the plan is 21.6 MB, and [was the first thing to break](ten-thousand-edges.md).

## What was built

- **A change** is the entries of the three long lists that differ, and all the other fields whole, so a field that is added later needs no thought. Nodes pass it on and log it in the bytes that they got.
- It names the plan before it by a hash. A rank would not do: two operators on two sides of a partition can refound the Arbiter into two plans of one rank. Whole plans healed that at the next version, and changes would have kept them apart for ever.
- **The Arbiter commits the whole plan too, as bytes.** Committing only the change would be cheaper, but a member that came back from a snapshot could then hold a change to a plan that no surviving disk has. Encoding and comparing happen before the node's step.
- **An outline.** From 4 MB on, an edge keeps other edges' paths and other links' sharers only on disk.

I first meant to give an edge only its own part, on disk too. Then losing every steward machine's disk would lose the topology, where today `refound` mends it. Keeping the
whole in the log costs nothing in memory, and the rare command that needs it reads it back.

## What it gave

`benchmarks/planchange` runs one edge and one steward machine under the plan of a whole fleet, on a busy shared machine. It is not the whole fleet: 10,000 nodes with a plan each do not fit in one process.

| | 1,000 edges | 10,000 |
| --- | --- | --- |
| Bytes sent and saved for a token; a capacity; 20 edges' paths | 217; 271; 30,600 | The same |
| The edge's longest step for a change, ms | 0.3-0.4 | 1.4-3.3, and once 12 |
| The edge's heap with no reservations, MiB | 5.8 | 11.6, and about 57 with the whole plan |
| An Arbiter's member's step, with the change worked out in it, ms | 16-38 | 170-270 |
| The same, as shipped | 1.5-18 | 8-150 |

My first outline saved nothing. A closure in `node.Open` kept the folder's plan alive, and so did the daemon.

## What breaks next

1. **The lists are still indexed by number,** so an outline has an entry for every node and link: 1.1 KiB for each edge of the fleet. A change to one link copies that list, which is the
   edge's 2 to 3 ms. Memory and cost therefore still grow, memory at a fifth of the old rate. Ending that needs sparse lists in every package, and `status` on an edge would have to ask a steward machine for names.
2. **The Arbiter's five machines** copy 22 MB through Raft for each change, and in each snapshot. Their longest steps, of 150 ms, are about what starts an election.
3. **A whole version,** once in 256, and each start, decode everything. The peak of memory at a start is as before, and past 15,000 edges it does not fit in a message.
4. **Connections.** 400 steward machines would give an edge far more than 20, unless its links keep to a few of them.
