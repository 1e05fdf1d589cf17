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

## Later: the Arbiter commits only the change

The second point below came true. With a plan of 22 MB on real processes and a network of 2 Gbps (`benchmarks/elections/changes.py`), the first `token add` failed, because a change of leader came first.
Now an order for a large plan holds only the change, if most of the Arbiter's voters have saved the plan before it. That answers my fear above: any majority includes a disk with that plan.
Eight changes in a row then took 3.5 s each, with no election, on a machine with a load of 40. An earlier run, with the edges absent, had one election in two changes.

A whole plan still went through Raft at every 256th version, or when a change was a large part of the plan, and an `apply` of 22 MB often failed. Every change also restates each session, which costs about two statements apiece in the next second.

## Later: no whole version to trim the logs

The 256th version went whole only so that every node could start its log afresh. A node can make that version itself. It now encodes the plan outside its steps, after reading its log back if it has only an outline.
It drops the result if a change has come meanwhile, since a crash between the new base and that change would take the log back.

That left a change that is itself large. I blamed the members' long steps, but those took only 90 to 360 ms. The leader lost *other* stewards at the same moments as `core-s1`, which fits its heartbeats waiting behind four copies of the plan.
So a node that is about to pass on a megabyte or more first says in every heartbeat that it is laden, and its followers then wait 5 s. That lasts 5 s and one more for each megabyte, during which a leader that vanishes is replaced that much later.

These are single runs of `benchmarks/elections/changes.py --gbps 2`, on a plan of 22 MB. The machine's 32 cores had a load of 150 to 340, which starts elections by itself, so only the large differences count.

| `--change-megabytes` | Build | Applies that failed | Elections | Seconds for each |
| --- | --- | --- | --- | --- |
| 2 | Before | 5 of 7 | 133 | 47.5 |
| 2 | Each node trims its own log | 0 of 7 | 6 | 10.5 |
| 2 | And leaders say that they are laden | 0 of 7 | 0 | 10.3 |
| 22 | Each node trims its own log | 2 of 2 | 52 | 52.4 |
| 22 | And leaders say that they are laden | 0 of 3 | **24** | 32.1 |

At a load of 700 all three of the last row failed. Its elections begin some 10 s after the commit, while the edges fetch the plan over the one line that all share.
Repeating the whole plan to a straggler every 12 s, and not every second, was tried and undone: it left 23 elections, against 28 in the run before. Connections still stalled on that line.
Pieces that each edge fetches once, at a limited pace, should end those. That was not built.

## What breaks next

1. **The lists are still indexed by number,** so an outline has an entry for every node and link: 1.1 KiB for each edge of the fleet. A change to one link copies that list, which is the
   edge's 2 to 3 ms. Memory and cost therefore still grow, memory at a fifth of the old rate. Ending that needs sparse lists in every package, and `status` on an edge would have to ask a steward machine for names.
2. **The Arbiter's five machines** copy 22 MB through Raft for each change to much of the plan. Their longest steps, of 150 ms, are about what starts an election.
3. **Trimming an outline's log,** once in 256 versions, and each start, decode everything. The peak of memory at a start is as before, and past 15,000 edges it does not fit in a message.
4. **Connections.** 400 steward machines would give an edge far more than 20, unless its links keep to a few of them.
