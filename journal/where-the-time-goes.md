# Where the time goes at full size

[A later run](the-fleet-without-garbage.md) has this table for edges that make no garbage.

## The question

The target is 1,000 machines at 250,000 reserves a second, with every edge within 5 ms. No release has run it with one edge to a machine.
One 32-core machine cannot say what a one-core cabinet does with its time, since its edges share a disk and nobody waits for a core. Nor can it say why the slowest of a thousand edges are slow, or when the steward machines give out.
So: at full size, how far is a request from the limit, what do the machines do meanwhile, why are the last ones last, and what breaks first at twice the load?

## Method

`benchmarks/fleet/fleet.sh` ran `evening` with `--edges 479 --links 2500 --seed 22 --hold 32s`. **That is half of the full size,** since no more than 500 machines could be had.
479 one-core virtual machines each ran one edge, its load generator and a network tunnel, with TLS and trusted disks. Twenty four-core machines were the steward machines, and one was the judge.
The table's run is 30 s at 120,000 reserves a second, which is the target's 250 for each edge. Edges' rates follow a Zipf curve, so the median edge has 180 and the busiest 2,953.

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

## After the one journal

The build is 5fc8f97f. It has [one journal](one-journal.md), [copies that wake nobody](copies-wake-nobody.md) and [routine steps](routine-steps.md). The method is the same, but these are other machines, on quieter hosts.
So compare it with the runs by turns below, and not with the table above.

| 479 edges' machines | Half | 90% | Last |
| --- | --- | --- | --- |
| **Phases of the run, in seconds** | | | |
| Start the edge, until it is ready | 1.76 | 1.96 | 2.32 |
| Place the standing reservations | 0.67 | 1.22 | 3.18 |
| Read every id back | 0.07 | 0.14 | 0.54 |
| **The typical request, in ms** | | | |
| From when it was due until its answer | 1.39 | 2.42 | 22.5 |
| The limit: the bare server's on that machine | 0.56 | 0.98 | 2.94 |
| The one over the other | 2.57 | 4.03 | 14.1 |
| Until the generator sent it | 0.07 | 0.12 | 2.96 |
| In the edge, as a mean | 1.22 | 2.29 | 17.5 |
| One commit of its log, as a mean | 0.60 | 1.13 | 5.40 |
| **The slowest 1%, in ms** | | | |
| From when it was due until its answer | 6.14 | 23.7 | 618 |
| The limit: the bare server's on that machine | 2.75 | 10.2 | 52.7 |
| The one over the other | 2.45 | 6.85 | 102 |
| Until the generator sent it | 1.09 | 7.87 | 86.0 |
| Commits over 2.5 ms, in % | 0.79 | 7.02 | 36.2 |
| **For each Reserve, with its share of Releases** | | | |
| Reserves a second | 180 | 390 | 2953 |
| The edge's CPU, in µs | 1081 | 1592 | 2567 |
| Its context switches | 24.6 | 30.2 | 38.1 |
| Its threads' wait for the core, in µs | 1032 | 1848 | 5247 |
| Flushes of the disks | 3.79 | 4.57 | 5.55 |
| Packets sent | 15.8 | 19.4 | 25.8 |
| **A core's time, in %** | **The 90% with the lowest p99** | **The last 10%** | **Steward machines** |
| The node computes | 10.8 | 13.2 | 7.74 |
| It sends and receives, in the kernel | 2.02 | 2.46 | 1.71 |
| It writes and syncs, in the kernel | 5.39 | 7.10 | 2.72 |
| It sleeps, wakes and polls, in the kernel | 3.51 | 6.04 | 4.24 |
| The load generator runs | 4.68 | 6.42 | 0.04 |
| The kernel's threads and interrupts serve the disk | 1.48 | 1.81 | 1.46 |
| Others run, such as a tunnel | 10.6 | 15.7 | 12.2 |
| The host has taken the core | 3.61 | 30.3 | 13.2 |
| It waits for the disk | 5.12 | 4.07 | 3.39 |
| It waits for a request | 48.2 | 20.5 | 49.6 |
| **Why an edge was last, by the first cause that fits** | **The 90%** | **The last 10%** | **Those over 5 ms** |
| Its host took 1% of its core or more | 289 | 48 | 268 |
| It had twice the median edge's requests | 17 | 0 | 7 |
| The bare server's p99 there was 1.5 times the median | 16 | 0 | 2 |
| Over 1% of its commits took 2.5 ms | 2 | 0 | 2 |
| None of those | 107 | 0 | 19 |

The bare server, this build, 0.8.0 and this build with `trust_sync` ran in that order, twice. Each cell has both rounds. Every run of Headroom passed the judge.

| | Bare server | 0.8.0 | 5fc8f97f | With `trust_sync` |
| --- | --- | --- | --- | --- |
| The median edge's p50, ms | 0.56; 0.56 | 1.43; 1.51 | 1.39; 1.53 | 1.18; 1.22 |
| Its p99, ms | 2.75; 3.21 | 7.20; 7.84 | 6.14; 7.17 | 5.02; 5.92 |
| The median of each machine's p99 over its own limit | 1 | 2.66; 2.69 | 2.45; 2.35 | 2.00; 2.02 |
| The fleet's p99, ms, which crowded hosts set | 6.4; 9.0 | 22; 28 | 22; 30 | 23; 24 |
| Edges that lost under 1% of their core: the median one's p99, ms | 1.59; 1.70 | 4.16; 4.22 | 3.74; 3.68 | 3.36; 3.21 |
| Those of them over 5 ms | 0 of 180; 0 of 144 | 36 of 137; 43 of 128 | 27 of 136; 15 of 96 | 26 of 177; 12 of 103 |
| For a Reserve: CPU, µs | 305; 306 | 1,487; 1,511 | 1,081; 1,134 | 1,020; 1,053 |
| Context switches | 5.5; 5.4 | 45; 45 | 25; 24 | 21; 21 |
| Flushes | 1.6; 1.6 | 5.9; 5.9 | 3.8; 3.7 | 2.1; 2.1 |
| Packets, with the tunnel's own | 0.0; 0.3 | 12.6; 12.6 | 15.8; 15.2 | 15.7; 15.6 |
| A refill's p50 and p99, ms | | 7.8, 31; 8.4, 37 | 8.1, 43; 9.3, 45 | 6.7, 37; 7.8, 62 |
| False rejects a million | | 605; 650 | 617; 855 | 562; 576 |

**The gain is far smaller than one large machine had shown.** There the stadium's p99 fell by a third and its CPU by half. Here the CPU fell by a quarter and the p99 by a tenth, and the typical request is no faster.
A commit became 0.2 ms shorter, but a request spends as long in the edge as before. Packets rose by a quarter, since each frame now leaves at once where some used to share a write.

Refills' tails are longer than 0.8.0's, although a steward's commit is a third shorter. The steward machines lost more to their hosts in those runs, 13% and 15% against 8% and 11%, so these runs cannot say whether the build is to blame.

At 250,000 reserves a second the median edge had a p99 of 9.5 ms, and at 500,000 of 21 ms. At that rate the three busiest edges fell 0.1 to 1.1 s behind, so **the first thing to break is unchanged.**
With the outage, which kills 49 nodes and cuts one more off, no call failed at a healthy edge. The survivors' p99 was 20 ms, as in the whole run, and the edge that was cut off had 6.1 ms.

## After the standby

The build is be2a78f5, which has the standby, hints, trial mode and the record of rejections. The method is the same, on other machines again. [The release on separate machines](the-release-on-separate-machines.md) sets it beside 0.8.0, and says what the differences mean.

| 479 edges' machines | Half | 90% | Last |
| --- | --- | --- | --- |
| **Phases of the run, in seconds** | | | |
| Start the edge, until it is ready | 1.63 | 1.86 | 2.17 |
| Place the standing reservations | 0.98 | 1.82 | 4.48 |
| Read every id back | 0.11 | 0.28 | 0.65 |
| **The typical request, in ms** | | | |
| From when it was due until its answer | 1.82 | 2.86 | 73.7 |
| The limit: the bare server's on that machine | 0.58 | 0.78 | 3.81 |
| The one over the other | 3.08 | 4.81 | 45.7 |
| Until the generator sent it | 0.08 | 0.12 | 1.95 |
| In the edge, as a mean | 1.54 | 2.81 | 50.7 |
| One commit of its log, as a mean | 0.75 | 1.25 | 8.16 |
| **The slowest 1%, in ms** | | | |
| From when it was due until its answer | 7.17 | 24.1 | 627 |
| The limit: the bare server's on that machine | 2.01 | 6.27 | 53.8 |
| The one over the other | 3.66 | 9.51 | 167 |
| Until the generator sent it | 0.91 | 9.09 | 56.6 |
| Commits over 2.5 ms, in % | 0.94 | 6.61 | 55.2 |
| **For each Reserve, with its share of Releases** | | | |
| Reserves a second | 182 | 394 | 2946 |
| The edge's CPU, in µs | 1247 | 1652 | 2837 |
| Its context switches | 24.4 | 30.0 | 34.9 |
| Its threads' wait for the core, in µs | 1317 | 1983 | 6734 |
| Flushes of the disks | 3.72 | 4.52 | 5.23 |
| Packets sent | 15.7 | 19.3 | 24.5 |
| **A core's time, in %** | **The 90% with the lowest p99** | **The last 10%** | **Steward machines** |
| The node computes | 11.3 | 14.4 | 9.15 |
| It sends and receives, in the kernel | 2.53 | 3.22 | 1.78 |
| It writes and syncs, in the kernel | 6.01 | 8.40 | 2.95 |
| It sleeps, wakes and polls, in the kernel | 4.20 | 6.64 | 4.56 |
| The load generator runs | 5.15 | 8.10 | 0.04 |
| The kernel's threads and interrupts serve the disk | 1.75 | 2.29 | 1.69 |
| Others run, such as a tunnel | 12.8 | 17.1 | 13.6 |
| The host has taken the core | 2.00 | 23.0 | 6.45 |
| It waits for the disk | 5.62 | 4.74 | 3.96 |
| It waits for a request | 42.4 | 14.9 | 49.4 |
| **Why an edge was last, by the first cause that fits** | **The 90%** | **The last 10%** | **Those over 5 ms** |
| Its host took 1% of its core or more | 202 | 48 | 246 |
| It had twice the median edge's requests | 9 | 0 | 7 |
| The bare server's p99 there was 1.5 times the median | 35 | 0 | 23 |
| Over 1% of its commits took 2.5 ms | 13 | 0 | 13 |
| None of those | 172 | 0 | 104 |

## What stands in the way

The runs after the one journal left a question which one large machine could not answer: what does a one-core edge spend its time on now? Thirty such machines and five steward machines ran `evening` with `--edges 30 --links 300 --seed 22 --rate 6000 --skew 0`, on 33a20ba7.

A profile of six of them is flat. The thread that writes and syncs has 29% of the edge's time. Sending copies has 9% and reading others' 8%, taking a request 13%, and Go's scheduler 9%. No function of ours has 1% by itself.

So parts were taken away, one at a time, by `experiments/lanes/copies-off-the-path.patch`. Those builds are unsafe, and only bound what could be gained. Each ran twice for 8 s, by turns. The figures are the median edge's.

| | p50, ms | p99, ms | The edge's CPU for a Reserve, µs | The tunnel, in % of the core |
| --- | --- | --- | --- | --- |
| As shipped | 1.92; 2.14 | 7.8; 11.1 | 1,230; 1,348 | 12 |
| Copies leave 0.5 ms after the answers | 1.87; 1.90 | 9.3; 11.3 | 1,392; 1,361 | 12 |
| One sync, with `trust_sync` | 1.73; 1.60 | 7.3; 7.2 | 1,233; 1,276 | 12 |
| No copies | 1.38; 1.38 | 5.3; 5.2 | 1,108; 1,071 | 4.6 |
| No copies, and one sync | 1.19; 1.11 | 5.3; 5.1 | 1,063; 1,029 | 4.6 |
| The bare server | 0.82; 0.78 | 4.5; 3.9 | 453; 407 | 0.9 |

The typical request is 1.2 ms above the limit. **The two prompt copies are half of that.** The second sync is a quarter, and everything else that an edge does is the other quarter.

- **My guess was wrong** that the copies cost most by leaving before the answer. Sending them afterwards gains almost nothing. Their cost is the packets, out and in. The tunnel needs about 0.4 ms of the core for each Reserve's copies, at a higher priority than the edge, whenever they come.
- **That cost belongs largely to these machines.** A network card would take some microseconds for a packet, and we had none to measure. With no copies the typical request is within twice the limit.
- **Fewer packets would weaken a promise.** A lost disk loses only what was one trip from its backups, and that takes two packets for each frame. 0.7.0 sent a twentieth as many, and lost 100 ms.

So the aim of twice the limit is missed by default, at 2.4 for the p99 and 2.6 for the p50, and just met for the p99 with `trust_sync`. The aim of 1.25 is out of reach on such machines while both copies are prompt.
What is left to try is in this order: datagrams, which need no acknowledgements and would save about 30% of the packets; backups on the steward machines, which would spare an edge the packets that come in;
and a first sync that [shares the last commit's second](one-journal.md#the-second-sync).
