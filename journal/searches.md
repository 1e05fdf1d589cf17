# Why faults doubled the connections, and why 900 calls failed

## The problem

On 1,000 machines the median node had 64 connections without faults and 152 with them. After the restart of every edge, 900 calls failed on edges that
counted as up, and the fleet's p99 took nine seconds to come down ([fleet-runs.md](fleet-runs.md)).

The record names ten edges with failed calls. They have two things in common. Each had 416 to 682 connections, and nine led nothing, so they were relays, which should have had about 310.
And each lost about a fifth of its core to the host in its slowest seconds, although the two whose whole run is listed lost only 3% and 5% over it. Their cores were full.

## The rigs

The simulator had not shown any of this, since its nodes start together and need no connections. `experiments/connections/handshakes.patch` gives it both. A handshake takes 4 ms of each end,
a refused dial is repeated, and a node takes 250 to 500 ms to start, or up to 900 ms more for one in eight. It prints which kind of message opened each connection. With
`sim --scenario evening --edges 1000 --rate 10000 --hold 60s --faults` it gave a median of 135 and a most of 715, near enough to the machines' 152 and 916.

`benchmarks/busiest -restarts` now works with the real edge on a machine of its own, and says for how long its calls failed.

## The connections

An edge that had no answer for 100 to 300 ms called on a second member of that steward. After a restart of everything no answer comes so soon, so every edge did it for all fifty
of its stewards. That doubled the handshakes which were the reason for the silence. The rule was left over from the relay through founders, for which it had been cheap. Two smaller causes had the same shape:

- An edge asked its peers where the leader was. Of a wide steward a peer knows only its own relay, which is the wrong one three times in four.
- A leader is elected once four members are up. It dealt the fifth's edges to the other three, and took them back half a second later.

| Two seeds; each row adds to the one above | The median node's most connections | Any node's | False rejects after the restart of all |
| --- | --- | --- | --- |
| Before | 135, 134 | 715, 728 | 3,762, 4,115 |
| A second member only with evidence, and no peers' word on a wide steward | 82, 85 | 581, 615 | 3,814, 4,189 |
| A leader that has just started keeps a missing follower's edges for 1 s | 75, 74 | 562, 552 | 3,731, 4,149 |

Without faults it is 59. Most of the rest is leaders that changed, each of which costs its edges one connection until the old one is closed as idle. At this low rate the links are so thin that
false rejects say only that nothing got worse.

The evidence is a hang-up, or 0.7 s of silence from a member that this process had heard before. The second member is the one that the leader would assign, so the connection is not wasted.
A killed relay is now left at once: a refill works again after 14 to 18 ms, where the first repeat to another member used to leave at 300 ms. A relay that vanishes costs 0.7 s, which
is when the leader stops answering through it.

It has two prices. If a follower stays down when the whole fleet starts, its edges wait a second for that steward. And an edge whose relay vanished during the edge's own restart waits 2 to 3 s, unless the
leader has already missed it and is announcing itself.

## The 900 calls

I first suspected the load generator, and then the API's handshake behind the peers'. It was neither. A relay of 250 edges on a one-core virtual machine, with everyone dialling it, took calls again 50 to 410 ms after
its start, in over fifty restarts. A scheduler trace showed where a longer wait could come from: while the process read its logs, the tunnel took a third of the core just to refuse dials.

The tunnel runs at `nice -10`, so while it has a backlog a program gets a tenth of the core. A start needs 70 to 120 ms, which then becomes the 1.2 s in the two logs. In the fleet each relay had twice the callers, and
half were new to its tunnel, which sets up each peer on first use. I could not have 500 machines call on one, so a busy loop at `nice -10` stood in for that, for the first 2 s:

| Ms after the start, three restarts each | Serving | The last failed call |
| --- | --- | --- |
| Before | 1,015; 715; 1,244 | 1,331; 871; 1,528 |
| The ports open before the logs are replayed | 722; 687; 1,118 | 737; 738; 1,190 |

So the failures had two parts. The start was starved by our own callers, which is an inference that this table only makes plausible. Then the client sat out its pause of up to 300 ms between attempts. With the ports open
early, callers wait in the kernel and are served at once. The judge allows a restart one second, and counts a failed call as never answered, so two edges with over 1% of those had no p99. I left both rules as they were.

## What did not help the tail

All on one-core virtual machines, whose speed changed by half within minutes.

- **Pacing handshakes.** For 3 s after a restart a relay's p99 is 26 to 31 ms. With 2 ms between handshakes it was 10 to 38, and with 5 ms 11 to 23. The first 200 connections then took 1.1 to 1.3 s and 1.7 to 2.1 s,
  against 0.5 to 1.1. An edge without its connection makes false rejects, which matter more. To try it, sleep in `handshakeQueue.wait`.
- **Yielding without rest** in such a burst: 26 to 32 ms.
- **Spacing a hot edge's syncs** (`experiments/connections/spaced-syncs.patch`). At 3,000 reserves a second the edge syncs without a break, and I expected fewer syncs to shorten its queue. A gap of 2 ms freed a quarter of the core,
  but the p99 was 4.4 to 6.3 ms against 2.8 to 6.0, and the median doubled. At 1,000 a second it was plainly worse.
- **Less work for each message** was not tried. A relay's profile is flat. The largest things that could go are the growing of new goroutines' stacks and Go's monitor thread, at 2% of the core each, on a machine that is 60% busy.

## Memory

Connections are not what passes 64 MiB. An edge with 3,600 reserves a second and eight connections has 71 MiB: 24 of program, 20 of reservations and ended ids, 8 of events, 10 of garbage and 4 for the collector.
Half the garbage would mean twice the collections, each about 10 ms of a relay's core. I left it.

## On 1,000 machines

The same trace and method as in [fleet-runs.md](fleet-runs.md), on another set of machines, **one run each** and in this order. The first two columns are b86efd1, which also has a newer policy. The third has
85cab2d's edges, from before these changes, and 25 of its machines were traced for 5 s. All three passed the judge, with clocks within 6.1 ms. Latency is in ms.

| | `--faults`, 60 s | No faults, 30 s | Before, `--faults` | The aim, with faults |
| --- | --- | --- | --- | --- |
| False rejects a million; of those, not thin | 1,908; 120 | 869; 5.9 | 2,093; 142 | |
| After one retry | 534 | 6.5 | 551 | |
| The restart of every edge: false rejects; seconds to settle | 9,563; 2.9 | | 10,138; 5.3 | |
| Calls that failed on edges that counted as up; those edges | 18; 1 | 0 | 230; 5 | |
| Fleet p99 | 20 | 18 | 26 | Twice the floor: 9 |
| The median edge's p99; all leaders'; the worst edge's | 6.8; 24; 350 | 5.6; 27; 242 | 7.7; 30; 356 | The worst within 10 |
| Messages a request: rebalancing, Raft, backups, upkeep | 0.36, 0.14, 0.11, 0.05 | 0.41, 0.17, 0.12, 0.04 | 0.38, 0.15, 0.11, 0.05 | |
| All of them | 0.66 | 0.73 | 0.69 | 0.5 |
| Connections: median, most | 96, 587 | 67, 947 | 149, 985 | A median of 80 |
| MiB: median, most; nodes over 64 | 54, 83; 50 | 51, 76; 18 | 56, 85; 138 | At most 64 |

The floor's p99 was 4.5 ms before the runs and 4.8 after, and 2.4 on the median machine. A tenth of the machines were over 5 ms with nothing else to do. So these hosts were more crowded than the last.

**Every aim is still missed.**

- **Connections** fell by a third, where the simulator said nearly half. Its leaders are never slow, busy or hot, so they change less and never begin to relay. I take that to be the difference, but did not count.
  Without faults one node had 947. It led nothing during the run, and I did not find out why. A wide leader does talk to all its edges directly if it hears no follower for 0.7 s.
- **Failed calls.** The median edge served 0.12 s after the order to restart. The slowest took 0.95 s. It led a steward, had 490 connections and lost 9% of its core, and all 18 failures were its own. Every edge has a p99 now.
- **The tail** follows stolen time more than anything else. It also still follows connections, from a median p99 of 5.4 below 100 to 29 above 350, but 87 nodes are now in that last group where 266 were.
  The two are hard to part, since a busier guest has more stolen from it.

  | With faults; the share of the core that was stolen | Edges | Their median p99; their worst | Their answers over 5 ms | Their share of all such answers |
  | --- | --- | --- | --- | --- |
  | Under 1% | 306 | 4.2; 21 | 1.2% | 5% |
  | 1% to 5% | 488 | 7.3; 64 | 4.5% | 31% |
  | Over 5% | 206 | 19; 350 | 19% | 64% |

- **Messages** hardly moved, and nothing here was aimed at them. Backups cannot send much less and keep their 100 ms. A longer wait for a relay's batch would save some, but each millisecond costs about 4% more false rejects on its links.

A width of 256 was built for a fourth run, which the machines' time did not allow.

One cost showed elsewhere. In `benchmarks/recovery/outages -only '^blackout$' -seed 2`, the new search took the time until full service from 0.25 s to 0.46 s, against an aim of 1 s.
