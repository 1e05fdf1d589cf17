# What breaks first at 10,000 edges

The next target is 10,000 edges and 50,000 links, at 500,000 reserves a second. It had only estimates, which put the busiest steward machine first.
Measured, **a large change of topology breaks first**: it started elections, and it takes an edge to 300 MiB. The busiest machine comes second. No fleet of that size has run on real processes.

## Steady load, in the simulator

`headroom sim --scenario evening --edges N --rate R --hold 16s --duration 3s --seed 71`, with 50 reserves a second for each edge. Each column is one run, and all passed the judge. The largest took 65 minutes and 24 GiB.
The usual hold would have needed four times the standing reservations. This one makes 72% of the links thin, so **the false rejects are far above a real network's**, and only their trend carries over.

| Edges | 400 | 1,000 | 2,500 | 10,000 | 1,000, with the machines that `check` advises |
| --- | --- | --- | --- | --- | --- |
| Steward machines | 16 | 40 | 100 | 400 | 24 |
| The busiest one's messages a second | 7,349 | 9,479 | 9,721 | **13,398** | 10,652 |
| The median one's | 4,813 | 5,203 | 5,429 | 5,602 | 6,678 |
| The most peers of any machine | 415 | 1,024 | 1,940 | 3,912 | 1,017 |
| An edge's peers: the median; the most | 18; 21 | 28; 35 | 34; 50 | 50; 68 | 18; 26 |
| The median edge's messages a second | 278 | 284 | 295 | 310 | 275 |
| False rejects a million | 39,609 | 39,146 | 41,254 | 49,165 | 39,060 |

The estimate for the busiest machine had been 11,800, and the aim 6,000. The median machine hardly grows, so one for every 25 edges still holds.
At this rate `check` advises 234 machines. Going by the last column, the median one would then send about 7,200 and the busiest about 15,000. That is an inference, and not a run.
I left the advice as it is, since 70% more machines take only a ninth off the busiest.

## What limits a real steward machine

`benchmarks/busiest -scenario evening -edges 1000 -link gw-23-1 -hold 16s -duration 14s` gave the leader of a thin link with 539 sharers four cores of a quiet machine, over loopback. Each column is one run.

| The fleet's reserves a second | 50,000 | 250,000 |
| --- | --- | --- |
| Messages sent a second: to edges; Raft's | 1,587; 2,289 | 2,096; 1,290 |
| Cores | 0.86 | 0.76 |
| Of that: steps, under the node's lock | 42% | 42% |
| The policy, within those | 6% | 7% |
| Writing to peers; reading from them | 17%; 14% | 17%; 15% |
| Go's scheduler | 15% | 13% |

The rig could not fill the machine: at the higher rate its own fleet fell 67 ms behind. A message costs about 220 µs, of which at most 95 are under the lock.
So **the limit is the one lock,** at 11,000 messages a second or more by proportion, while the four cores would last to 18,000. Steps share more as they grow longer, and a real machine [has sent 11,737](where-the-time-goes.md#past-the-target) with one core's time.
The 13,398 above is beyond anything that has been seen to work, and nothing shows that it fails.

I had expected to gain by sharing writes. But a step already makes one message of all that it has for a peer, and what is queued during one write shares the next. The rest go to different edges.
No part of the profile is large enough to be worth a late change. On a starved core with 200 edges the policy was a third of it, so that is where to look once a machine is behind.

## The leader's float

`experiments/stewards/float.patch` lets grants of up to 3% of a link leave before they are committed, so that entries can wait 50 ms for company. It lacks the rules for a change of leader, so **it can overbook**, and only bounds the gain.

| One run each | 400 edges, usual rate and hold, 4 s, seed 72 | With the float | 1,000 edges, as above | With the float |
| --- | --- | --- | --- | --- |
| The busiest machine's messages a second | 5,364 | 3,091 | 9,479 | 6,464 |
| The median one's | 2,577 | 969 | 5,203 | 2,585 |
| Messages a request: Raft's; all but backups' | 0.71; 1.49 | 0.06; 0.86 | 2.86; 7.40 | 0.31; 4.94 |
| A refill's p50, ms | 10.8 | 4.6 | 11.1 | 4.7 |
| False rejects a million | 2,248 | 1,833 | 39,146 | 34,854 |

It is the only option so far that cuts both messages and false rejects. Even so it misses the aims of 0.75 and 5,000, since it leaves the edges' own messages as they are. It is not built, because it changes the rule that keeps links from being overbooked.

## A change of topology, on real processes

`benchmarks/sample/sample.py` founds a cluster from an inventory with 30 paths and five links an edge, whose plan takes 9.2 MB. It runs only 11 nodes: the five machines that order changes, one edge, and the machines of its home.
So two stewards have all their members, and only their elections count. The edge holds no reservation. The commands spend most of their time waiting for the nodes that do not run.

| Ranges are of five runs on a quiet machine, one before the fixes below | 1,000 edges, one run on three cores | 10,000 edges |
| --- | --- | --- |
| `check`: s; MiB | 0.2; 47 | 2.0 to 2.7; 188 to 216 |
| `init` | 0.8; 69 | 13 to 15; 372 to 410 |
| `status` | 1.3; 43 | 1.8 to 2.8; 155 to 169 |
| `apply`, adding 25 edges | 8.9; 74 | 28 to 33; 416 to 457 |
| `outage add`, of a core circuit | 4.0; 53 | 17 to 23; 221 to 262 |
| The edge's MiB: at rest; at most, in that outage and its end | 53; 91 | 85 to 148; 246 to 317 |
| Its slowest answer, in ms: as edges are added; in that outage and its end | 38; 96 | 46 to 64; 91 to 226 |
| MiB at a machine that orders changes: at rest; at most | 66; 171 | 188 to 203; 598 to 658 |

`check` had named no node that needs over 64 MiB for that fleet. It now says that such a change takes 35 times the encoded plan at an edge, and 75 times where it is ordered. Those factors are fitted to the two columns.

### Why it started elections

| Cause | How it showed | Change |
| --- | --- | --- |
| The Arbiter commits the whole plan, even for a token. Its leader copies that in one step, and heartbeats queue behind it. | That step took 70 to 110 ms of CPU. On two starved cores, a step of 160 ms cost the lead. | Followers wait a microsecond longer for each path and link, up to the bound that takeovers already had. |
| A change to over a quarter of the plan is sent whole, and each member decoded and hashed it under its lock. | A step of over a second. | The leader uses the plan that it proposed. The others wait up to 3 s for it to come as it does to any node. |
| Every other node decoded it on the one goroutine that reads all connections. | By reading. | It is decoded beside that goroutine, and once for all the peers that send it together. |
| The large writes looked like a slow disk, so the leader handed over. | In a test. A real leader changed 0.2 s after it adopted a plan, which is too soon for silence. | Syncs do not count for 3 s after a frame of 4 MiB. |
| A log keeps 256 entries after a compaction, which could all be whole plans. | By reading. It starts no election. | It keeps at most 32 MiB. |

Each has a test that fails without it. On real processes they were measured only together. None changes a message or what is committed.

| Elections in six changes | Steward machines | Where | Count |
| --- | --- | --- | --- |
| Before | 400 | 16 quiet cores | 6, all around the core outage |
| With the fixes, but excusing only the large frame's own sync | 400 | The same, at the same time | 0 |
| The same | 150 | 20 quiet cores | 2, in an `apply` |
| As shipped | 150; 234 | 16 quiet cores each, at the same time | 0; 0 |
| The same | 234 | Three cores for all 11 nodes, and a busy disk | 8 |

**So a change starts no election in this sample while its machines have cores to spare, and still does when they are starved.**
A lost lead counts twice, since the first seat takes it back 5 s later. I did not find out whether the starved run's came from long steps, some of which passed a second, or from its disk.

The cost is that a leader which vanishes without closing its connections is replaced after up to 0.6 s in such a fleet, where it was 0.2 s or more. The edge's peak memory was 246 MiB before, and 259 to 317 after, perhaps because it now reads several copies at once.
I rejected a longer wait for leaders that say they are strained. Busy machines often say so, and refills would then no longer resume within a second.

## What stands in the way

1. **Every node has the whole plan.** An edge decodes all of it at each start and for each large change, and its outline lists every node and link. So its memory grows with the fleet, and an outage holds up its answers for 0.1 to 0.2 s.
   The cure is an edge that is sent only its own part. That changes what a signature covers, and gives up the edges' copies as a way to recover the topology.
2. **The Arbiter commits whole plans, and five machines send them to all others.** By reading, a core outage at 400 machines has each of the five send up to 3.7 GB, beside its heartbeats. The sample cannot show that, since the others do not run.
   The cure is to send an outage as its name, and let each machine route. Until then no election is a hope on quiet machines, and no promise.
3. **One link has one leader.** The float would take a third off the busiest machine. Going further needs a link that is split among stewards.

## The first look, at 14e712e

This is from before there were steward machines, or changes to the plan.

### The run

`headroom sim --scenario evening --edges 10000 --rate 1250000 --hold 24s --duration 3s` took 38 minutes and 23 GiB, and passed the judge. It had the policy of 14e712e and no
relaying, so it shows the load that reaches each steward. The usual rate and hold would have needed 66 million standing reservations. These make links five times thinner,
so the same options were run at 1,000 edges, and only the ratios between the columns carry over. Each is one run.

| | 1,000 edges | 10,000 |
| --- | --- | --- |
| Links; thin ones | 5,000; 1,504 | 50,000; 16,913 |
| Stewards; those over 512 edges; the widest | 128; 47; 1,000 | 1,177; 352; 2,000 |
| False rejects a million, all on thin links | 3,883 | 7,986 |
| Rebalancing and Raft messages a request | 1.04, 0.94 | 1.39, 0.87 |
| The median node's peers; its messages a second | 67; 160 | 87; 156 |
| The busiest node's peers; messages sent and received a second | 999; 6,100 | 2,107; 9,800 |
| The node at the 2nd percentile from the top: the same messages | 3,400 | 3,600 |
| The plan: encoded; in memory | 2.0 MB; 3 MiB | 21.7 MB; 33 MiB |
| Encoding it; decoding it, on a busy machine | 19 ms; 27 ms | 290 ms; 450 ms |

### In order

1. **The plan.** Every node holds every other node's paths. At 10,000 edges that alone takes an ordinary node from about 45 MiB to 75, so it passes 64 MiB near 6,500 edges.
   A node encodes a new plan under its lock, once to save it and once for each peer that lacks it, so each change stalls every edge's admits for 0.3 s or more. That is already
   19 ms at 1,000. Near 15,000 edges a plan no longer fits in one message of 32 MiB. The cure is to give each node only its own paths, and to send changes.
2. **Thin links.** False rejects doubled with the same demand on each edge, since a gateway's free capacity is spread over twice the sharers.
3. **A wide steward's followers.** Each has a quarter of the edges: 500 in `evening`, and 1,300 for the widest link of `steady`. A direct leader passed 64 MiB well before 1,000
   connections. Relays need not be voters, so more could be added, but they would have to be trusted.
4. **The tools.** Placement takes 16 s, nearly all in choosing backups and founders, and the simulator takes 13 minutes for each second of traffic, set-up included.

I had expected the busiest leader to come first, as before. It grew by only 60%, because this network adds gateways as it grows, and the ordinary node's load did not grow at all.
A network that kept one link common to all would still put that link's leader first.

### The plan's encoding, kept

A node now saves and passes on a plan in the bytes that it received. `benchmarks/planchange` times an ordinary node's turns, three changes each, on an eight-core virtual machine:

| Ms under the node's lock | 1,000 edges: before | After | 10,000: before | After |
| --- | --- | --- | --- | --- |
| Saving | 16-35 | 3-11 | 147-405 | 26-33 |
| Telling one peer | 16-27 | 0.5-2.5 | 117-541 | 5-44 |

What is left is checking the plan and copying its bytes. Decoding still takes 40 ms, or 0.2 to 0.5 s, outside the lock. It holds up other peers' messages meanwhile, and on one core it competes with requests.
The five members of steward 0 still encode the plan under their locks, and so does a node that meets a straggler over 10 s later. Sending only changes remains the cure.
