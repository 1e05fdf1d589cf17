# Placing links on stewards

## The problem

A steward's leader runs inside a one-core edge that must keep its own p99, which argues for many small stewards. Every
steward that an edge talks to costs it a connection, horizon renewals and messages that cannot be batched together, and
every steward costs five replicas' heartbeats, which argues for few. The choice cannot be corrected later, because a link
never changes steward.

## What was chosen

Load is counted in pairs of a link and a sharer, since the topology says nothing about traffic. A steward's budget is the
pairs of eight average edges, and at least 128. That is 2% of all pairs at 400 edges, stays about the same in absolute
terms as the network grows, and gives about five replicas for every eight nodes, so no node hosts two. The floor keeps a
12-edge cluster to one steward a region and one for the core. Neither constant was tuned against measured latency.

Stewards are filled one at a time. Each starts from the most widely shared link that is left, and then takes the link
with the largest share of sharers that it already talks to. The comparison is with dealing the same links round robin, in
file order, to the same number of stewards. Seed 0:

| Network | Stewards | Pairs, median / largest | Stewards an edge talks to, mean (most) | Round robin, mean |
| --- | --- | --- | --- | --- |
| steady, 12 | 4 | 42 / 52 | 2.0 (2) | 2.0 |
| steady, 100 | 13 | 163 / 165 | 6.3 (7) | 6.3 |
| steady, 400 | 49 | 167 / 286 | 9.4 (12) | 10.5 |
| steady, 1,000 | 121 | 172 / 682 | 10.7 (14) | 13.0 |
| steady, 10,000 | 1,142 | 173 / 5,170 | 13.2 (17) | 18.5 |
| mesh, 400 | 56 | 230 / 320 | 17.5 (23) | 22.8 |
| mesh, 1,000 | 129 | 237 / 672 | 20.6 (30) | 26.6 |

Grouping gains little on these networks: nothing at 100 edges in a tree, 10% at 400, and 23% on the mesh. An edge has
only 20 to 30 links, and the scenarios draw each hop independently, so few links have the same sharers. It was kept
because it is cheap, and because it also serves to add new links to stewards that exist.

## What it does not solve

- One link cannot be split. The largest steward in every row from 400 edges up holds a single link, and misses the 2% aim
  (3.5% at 400 edges). Its load grows with the network, so this is the first thing in placement to break at 10,000 edges.
- A node that joins a running cluster has an empty disk and can found nothing. The first version preferred a new region's
  own nodes as founders of its steward; they are now all borrowed.
- Founding takes 20 ms at 400 edges and 0.1 s at 1,000, but 8 to 14 s at 10,000: the searches are quadratic.

## Backups and peers

Each node takes the least-loaded node inside its region and the least-loaded outside. Taken literally, that makes a region
of one node the backup of the whole cluster, so region stops counting once a node has been chosen six times. On the
scenario networks no node keeps more than three backups.

Four scattered peers are very probably a connected graph, but plan gossip needs certainty. So one peer is always the
successor on a ring through all nodes, and the others break ties by a hash. The diameter is 3 at 12 edges, 6 at 400 and,
from a sample of sources, 7 at 1,000 and 9 at 10,000.
