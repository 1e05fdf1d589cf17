# Where the time goes at full size

## The question

The target is 1,000 machines at 250,000 reserves a second, with every edge within 5 ms. No release has run it with one edge to a machine.
One 32-core machine cannot say what a one-core cabinet does with its time, since its edges share a disk and nobody waits for a core. Nor can it say why the slowest of a thousand edges are slow, or when the steward machines give out.
So: at full size, how far is a request from the limit, what do the machines do meanwhile, why are the last ones last, and what breaks first at twice the load?

## Method

`benchmarks/fleet/fleet.sh` ran `evening` with `--edges 479 --links 2500 --seed 22 --hold 32s`. **That is half of the full size,** since no more than 500 machines could be had.
479 one-core virtual machines each ran one edge, its load generator and a network tunnel, with TLS and trusted disks. Twenty four-core machines were the steward machines, and one was the judge.
The table's run is 20 s at 120,000 reserves a second, which is the target's 250 for each edge. Edges' rates follow a Zipf curve, so the median edge has 180 and the busiest 2,953.

`benchmarks/fleet/spent` watches each machine from outside. The kernel samples each core 97 times a second, and a sample's kernel stack says whether it was for the disk or the network. Waiting, stolen time, switches, flushes and packets are the kernel's own counters.
A sample that is due while the host has the core is taken when the core returns, so some stolen time is counted twice, and a column can add up to more than 100.

**The limit** is measured, not estimated. It is `benchmarks/bare` on the same machines and trace, one minute earlier: one thread that reads a call, writes it, syncs once and answers.
That is one flush and three context switches for each message. An edge must add a packet for each of its two backups, and by default a second sync, so the limit is lower than any edge can reach.

Each row ranks the machines by its own figure. For the phases, the step from 90% to the last is the long tail.

## Before the one journal

The build is e2184572.

| 479 edges' machines | Half | 90% | Last |
| --- | --- | --- | --- |
| **Phases of the run, in seconds** | | | |
| Start the edge, until it is ready | 2.83 | 3.15 | 3.48 |
| Place the standing reservations | 0.72 | 1.30 | 3.29 |
| Read every id back | 0.09 | 0.22 | 0.67 |
| **The typical request, in ms** | | | |
| From when it was due until its answer | 2.24 | 8.19 | 58.6 |
| The limit: the bare server's on that machine | 0.71 | 1.87 | 4.99 |
| The one over the other | 3.15 | 8.51 | 60.8 |
| Until the generator sent it | 0.10 | 0.43 | 2.67 |
| In the edge, as a mean | 2.33 | 8.27 | 46.0 |
| One commit of its log, as a mean | 1.38 | 4.24 | 21.5 |
| **The slowest 1%, in ms** | | | |
| From when it was due until its answer | 19.5 | 102 | 709 |
| The limit: the bare server's on that machine | 5.70 | 23.6 | 97.3 |
| The one over the other | 3.54 | 13.9 | 448 |
| Until the generator sent it | 3.52 | 23.7 | 152 |
| Commits over 2.5 ms, in % | 10.6 | 40.2 | 94.9 |
| **For each Reserve, with its share of Releases** | | | |
| Reserves a second | 180 | 390 | 2953 |
| The edge's CPU, in µs | 1697 | 2496 | 3455 |
| Its context switches | 39.5 | 56.2 | 73.9 |
| Its threads' wait for the core, in µs | 2595 | 5251 | 9561 |
| Flushes of the disks | 5.07 | 7.35 | 9.56 |
| Packets sent | 11.3 | 15.0 | 18.0 |
| **A core's time, in %** | **The 90% with the lowest p99** | **The last 10%** | **Steward machines** |
| The node computes | 14.2 | 12.6 | 7.29 |
| It sends and receives, in the kernel | 2.06 | 2.05 | 1.88 |
| It writes and syncs, in the kernel | 10.2 | 13.2 | 6.40 |
| It sleeps, wakes and polls, in the kernel | 6.89 | 9.70 | 7.15 |
| The load generator runs | 5.54 | 6.09 | 0.09 |
| The kernel's threads and interrupts serve the disk | 2.31 | 2.71 | 2.11 |
| Others run, such as a tunnel | 11.8 | 15.7 | 12.7 |
| The host has taken the core | 13.5 | 47.4 | 33.5 |
| It waits for the disk | 6.38 | 3.96 | 7.54 |
| It waits for a request | 29.0 | 8.20 | 28.7 |
| **Why an edge was last, by the first cause that fits** | **The 90%** | **The last 10%** | **Those over 5 ms** |
| Its host took 1% of its core or more | 370 | 48 | 414 |
| It had twice the median edge's requests | 7 | 0 | 3 |
| The bare server's p99 there was 1.5 times the median | 2 | 0 | 0 |
| Over 1% of its commits took 2.5 ms | 17 | 0 | 14 |
| None of those | 35 | 0 | 1 |

Over the whole fleet the typical request took 2.45 ms, against the limit's 0.66. The slowest 1% took 72 ms, against 16. The run passed the judge.

### What it shows

- **The machines were busy, so each needs less to do.** The cores of the 90% were idle or waiting for the disk for only 35% of the time. Under the bare server they were for 78%.
  A Reserve cost 40 context switches against 5, and 5.1 flushes against 1.5. The edge's threads spent 2.6 ms of each Reserve waiting for the core, against 0.06.
- **The largest part is the edge's own code,** at 14% of the core against the bare server's 2%. The guess had been syncs, which come second. The tunnel takes 12%, since it pays for each of 11 packets, about half of which are its own wrappers.
- **The last ones were last because of their hosts.** All 48 lost 1% of their core or more, and they lost 47% on average. None was last for having more work, and an edge waits for no other machine.
  The hosts were crowded: the median machine lost 12%, and even the bare server missed 5 ms on 260 of the 479. Of the edges that lost under 1%, 16 of 56 missed it, and of the bare servers 1 of 105.
- **An edge that uses less also loses less.** The 90% lost 13.5% of their cores under Headroom, and 9.4% under the bare server.

### Past the target

The same machines then ran the same scenario at twice and four times the rate. Both runs passed the judge, and no call failed.

| Reserves a second | 120,000 | 250,000 | 500,000 |
| --- | --- | --- | --- |
| The median edge: reserves a second; p50, p99 in ms | 180; 2.24, 19.5 | 378; 2.46, 18.4 | 758; 2.72, 21.4 |
| Its CPU for a Reserve, in µs | 1,697 | 1,043 | 614 |
| The busiest edge's reserves a second | 2,953 | 5,889 | 11,812 |
| A refill's p50, p99, in ms | 23, 162 | 18, 130 | 20, 152 |
| The busiest steward machine's cores | 0.96 | 1.06 | 1.02 |
| False rejects a million | 1,740 | 2,906 | 3,121 |

The cost of an edge is mostly for each wake-up, and little for each request, so four times the load hardly moves the median edge. What breaks first is the busiest edge. At 11,812 a second it fell 490 ms behind,
with 41% of its core, while its generator, its tunnel and its host had the rest. The steward machines did not give out, and the busiest sent 11,737 messages a second.

## A second question

After the one journal, an edge on such a machine still spends 11% of its core in its own code and sends 16 packets for each Reserve. On one large machine it shows far less of both. What are they for? Thirty one-core machines can say.
