# 400 and 1,000 machines, beside 14e712e

One edge and its load generator on each one-core virtual machine, with TLS and real syncs, by `benchmarks/fleet/fleet.sh`. The network's tunnel shares that core. Each column is **one run**, and
14e712e's figure on the same trace and machines is in brackets. Latency is in ms. Connections and memory are each node's highest reading, so they include what the start left behind.

Every run passed the judge, with the parts' clocks within 5 ms.

**The hosts were crowded.** The median machine lost 0.6% to 1.5% of its core to other guests, and the worst 25% to 57%. So the worst edge was mostly one whose core was stolen, in both versions.
`benchmarks/floor` ran on all machines at once for 8 s, before and after each series, with no network traffic:

| A bare wake-up and sync | p99 of all answers | The median machine's p99 | Machines over 5 ms |
| --- | --- | --- | --- |
| 400 machines | 3.1; 4.0 | 1.7; 2.6 | 14; 44 |
| 1,000 machines | 2.8; 3.3 | 1.5; 2.0 | 23; 29 |

## 400 machines, at b684ae4

| | `evening`, seed 1 | Seed 2 | `longtail`, seed 1 | `faults`, seed 0 | Seed 1 |
| --- | --- | --- | --- | --- | --- |
| False rejects a million | 532 (764) | 204 (294) | 1,707 (1,886) | **6.7** (3,054) | 173 |
| Of those, not thin | 1.4 (25) | 2.0 (1.4) | 0 (0.7) | 5.0 (3,042) | 172 |
| Fleet p99 | 8.1 (8.2) | 8.5 (10.9) | 7.9 (8.8) | 6.1 (5.6) | 7.4 |
| The median edge's p99 | 4.8 (4.8) | 5.4 (5.3) | 5.2 (5.1) | 4.4 (4.1) | 4.9 |
| All leaders' p99 | 16 (25) | 15 (32) | 13 (18) | 6.3 (10) | 8.3 |
| The worst edge's | 52 (52) | 112 (257) | 53 (50) | 60 (62) | 55 |
| Background messages a request | 1.24 (1.53) | 1.07 (1.36) | 1.22 (1.54) | 0.50 (0.80) | 0.49 |
| The median node's connections | 117 (166) | 101 (169) | 142 (248) | 41 (44) | 41 |
| MiB: median, most | 47, 66 (44, 58) | 47, 66 (44, 70) | 47, 64 (46, 62) | 44, 73 (40, 82) | 44, 78 |

The restart of every edge cost 8 and 5 false rejects, against 8,572. In `faults` with seed 1, all but 10 came after the first lost disk.

Relaying was also tried off and always on, in later runs when the floor had risen to 5.7 ms:

| `longtail`, seed 1 | False rejects a million | All leaders' p99 | The p99 of the leader that sent most | Median connections |
| --- | --- | --- | --- | --- |
| Never | 1,600 | 15 | 34 | 56 |
| While busy (shipped) | 1,707 | 13 | 30 | 142 |
| Above 256 edges | 1,611 | 12 | 8.1 | 171 |

`evening` with seed 2 had 269 false rejects a million and 19 ms without relaying, against 204 and 15. So on these machines two levels cost no false rejects that one run can show, where the simulator
says a tenth or more. I left the width at 512, since at 400 edges a lower one makes most nodes relays, and machines with time to spare would pay for it. Placing the standing reservations is a surge, so it makes
many stewards busy for the first 15 s of a run. I take that to be why the shipped row has so many connections.

## 1,000 machines, at 5399d24

One of the 1,000 edges shared the judge's larger machine. `evening`, seed 1: 5,000 links, 250,000 reserves a second at the peak, and 6.6 million standing.

| | No faults, 30 s | `--faults`, 60 s | The aim, with faults |
| --- | --- | --- | --- |
| False rejects a million | **1,218** (5,089) | 2,083 | |
| Of those, not thin | 13 (141) | 178 | |
| After one retry | 7.5 (754) | 562 | |
| Fleet p99 | 15 (22) | 20 | Twice the floor: about 6 |
| The median edge's p99 | 5.6 (5.6) | 6.8 | |
| All leaders' p99 | 23 (56) | 26 | |
| The p99 of the leader that sent most | 12 (117) | 37 | |
| The worst edge's | 178 (176) | 187, and see below | 1.5 times the median: 10 |
| Messages a request: rebalancing | 0.42 (0.34) | 0.38 | |
| Raft; backups; upkeep | 0.17; 0.12; 0.04 (0.31; 0.21; 0.07) | 0.15; 0.11; 0.05 | |
| All of them | 0.75 (0.93) | 0.69 | 0.5 |
| Messages a second of the busiest node | 843 (1,903) | 856 | |
| Connections: median, most | **64**, 501 (249, 999) | 152, 916 | A median of 80 |
| MiB: median, most | 52, 85 (46, 74) | 55, 94 | At most 64 |

**With faults, every aim in the last column was missed.**

- **Latency.** The floor forbids 5 ms on the worst edge, and stolen cores forbid 1.5 times the median. But the fleet's p99 is five to seven times the floor's, and that is partly ours. Without faults, the 639 nodes with up to
  70 connections had a median p99 of 4.8, relays and smaller leaders 8 to 10, and the 20 with over 350 connections 23. Those are presumably direct leaders of 461 edges, which stay below the busy rate.
  So on these machines a node's tail follows its connections as much as its messages. The next thing to try is a width of 256 in fleets of over 512 edges, and more relays than the four followers.
- **Messages.** Rebalancing alone is 0.31 without relays, and a relayed message counts again for its batch.
- **Connections with faults.** After the restart of every edge, each asks a second member of most of its stewards. Those connections close within 24 s, but count in the highest reading.
- **Memory.** The wide leaders that had 70 to 74 MiB are gone from the top. The largest are now the hottest edges, at 2,000 to 4,200 reserves a second, and the hottest of all also had a leader's connections.
  The median node is 6 MiB larger than 14e712e's, which I did not trace. 22 nodes passed 64 MiB without faults (24), and 91 with.
- **The restart of every edge** settled in 5.3 s and cost a third of that run's false rejects, against 0.4 s for `faults` at 400 edges, whose edges have a fifth as many stewards.
- **900 calls failed on edges that counted as up.** The judge counts those as never answered, so it gives two edges a p99 of 60 s. I read the logs of those two. They listened 1.2 and 1.6 s after the order
  to restart, and their calls failed for up to about a second more. Nothing hung. I did not find whether that second was the client's reconnection or the edge's queue of handshakes.

[searches.md](searches.md) has the causes of those calls and of the connections, and a later run.
