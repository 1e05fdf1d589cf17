# Where slow answers wait

At 960 edges the fleet's p99 was 2.4 times a bare server's, where the aim is 1.25. That run had two or three edges on each core. The run before it had one, and 1.34.

**The packing accounts for a gap of that size.** On one machine, the same build has 1.15 to 1.95 times the bare server's p99 with one edge to a core, and 2.8 to 3.7 times with two or three.
Needless yields and collections made a fifth of the packed p99, and are cut. The rest is queueing for the core, and stays. So does nearly all of the processor time.

## Method

`benchmarks/fleet/cores.sh` gives each core some edges and their generator, with TLS and trusted disks. Twenty or thirty steward machines run on other cores, and keep their logs in memory.
An edge then has about 20 connections, since a small scenario has too few links for the fleet's 35. `benchmarks/fleet/waits` lays a trace of the scheduler and of stacks against the clients' record.

```sh
benchmarks/fleet/cores.sh alone 6 evening --edges 6 --links 60 --rate 1560 --skew 0 --stewards 30 --hold 4s --duration 13s
TRACE=1 benchmarks/fleet/cores.sh packed 3 evening --edges 8 --links 80 --rate 3000 --stewards 30 --hold 4s --duration 13s
go run ./benchmarks/fleet/waits packed
```

Times are from a 32-core AMD EPYC guest that ran nothing else. Traces are from an overloaded Xeon, where the run had priority, and a spinner of idle class kept other programs off its cores.

| Before any change: p99, ms | Headroom | Bare | The core is busy |
| --- | --- | --- | --- |
| One edge to a core, at 260 a second | 1.29, 1.85, 1.37 | 0.88, 0.95, 1.18 | 17% |
| Two or three, at 1,000 a second a core | 3.74, 3.84, 3.46 | 1.01, 1.18, 1.24 | 56% |

## What the traces showed

In a packed run, the usual answer took 0.56 ms, and those near the p99 took 2.8. The edges had the core for 2.1 ms of that, and the generator for 0.5. So slow answers wait for the core, and not for the disk.
This is the rare work that took at least 0.6 ms during an answer, or in the 2 ms before it.

| | Of all 22,775 answers | Of the slowest 228 |
| --- | --- | --- |
| None: other requests were in the way | 22,147 | 77 |
| A collection, of 4 to 10 ms | 125 | 75 |
| A burst of peers' messages | 277 | 37 |
| A scrape of the metrics, or the generator's own readings | 129 | 28 |
| Checking the disk's serial number and the boot mark | 24 | 8 |
| Timers, new segments, Go's monitor and the rest | 73 | 3 |

Without all of those, the p99 would have been 2.1 ms in place of 2.7. Syncs of other edges' copies were not told from the edge's own, but there are only two a second.

A trace of system calls showed one thing more. An edge yielded the core a hundred times a second, since two messages within 2 ms counted as a burst. Each of the seven slow answers that I read had such yields,
after which an edge often waited 0.4 to 1 ms for the core. A yield is meant for a thread that would otherwise keep the core for its whole slice. So an edge now yields only once it has run for 0.5 ms more than it has slept.

## What each change gained

Four edges shared a core, at 1,100 reserves a second in all. Each row ran six times for 12 s, three rows at once on one disk, in random order. The first four add up, and each later one is the fourth with one change.

| | p99, ms: median (range) | p99.9: median |
| --- | --- | --- |
| Before | 4.62 (3.60 to 5.63) | 8.6 |
| Yield only while hogging the core | 3.83 (3.38 to 4.42) | 7.8 |
| Half the garbage | 3.46 (3.02 to 4.09) | 6.4 |
| **As shipped**, with the changes further below | 3.75 (2.88 to 4.06) | 6.9 |
| No yields at all | 3.85 (2.77 to 4.16) | 6.4 |
| No collections | 3.31 (2.75 to 3.98) | 5.6 |
| The program's code in huge pages | 3.36 (3.04 to 3.84) | 5.8 |
| Backups on the steward machines | 3.06 (2.35 to 3.34) | 4.7 |
| The bare server | 1.19 (1.09 to 1.32) | 1.6 |

The ranges overlap. The shipped build beat the old one in all six rounds, and the backups beat it in five. The garbage was 1.45 MB a second at 260 reserves. Over half was buffers that grew from nothing each time: a marked page of shares, a trusted log's tail, and two copies of each message to a peer.

With one edge to a core, the p99 over the bare server's was 1.15, 1.22 and 1.31 before, and **1.20, 1.15 and 1.27** after. So nothing was gained there that I could measure.
Those three clusters shared a disk on a noisier host, which flatters the ratio: run by turns, the old build had 1.47, 1.95 and 1.16.

A quiet tenant's p99 did not clearly move, in two runs on the Xeon. Beside 5,000 connections it was 10 and 14 ms before, and 15 and 12 after. Beside batches it was 5.4 and 5.7, and then 4.7 and 6.6.

Two changes were not timed alone. A scrape now pauses between the files of `/proc`, which had held the core for 1.1 ms. And the sync of a log's folder now gives up Go's only processor.
It had kept that until the runtime's monitor noticed, which in a busy process looks every 10 ms. At 40,000 reserves a second on the Xeon's busy disk, 109 such syncs in about 10 s took 0.7 to 9 ms each.

### Backups on the steward machines

With three edges to a core, they took the p99 from 9.5, 3.25 and 3.41 ms to 8.7, 2.85 and 3.07. That overstates the gain, as the table above does, because here a backup often shares its edge's core and wakes just when that is busy.
They stay on the edges. A tenth does not pay for [a backup and a steward on one disk](steward-machines.md#backups-on-the-steward-machines), which a start counts as two witnesses, nor for 1,200 more packets a second at each machine.

### What gained nothing

| Change | Result |
| --- | --- |
| Code in huge pages (`experiments/one-core/huge-pages.patch`) | 4 to 7% less processor time at 250 a second on the Xeon, and none on the EPYC. It takes 3.5 MiB, and a kernel that can do it. |
| The heap in huge pages | 5% on the Xeon, in one run. I left it, since [their first touch stalls](reservation-table.md). |
| `SCHED_BATCH`, so that edges do not cut into each other's requests | 9.5, 3.23 and 3.12 ms, against 9.5, 3.25 and 3.41. |
| A look at the network before each step that the timer starts | A cut over 9,000 paths still had a p99 of 31 and 41 ms, against 37. Its trace has up to 16 ms of the collector's marking with nothing between. |

## When a tenth of the fleet restarts

Twenty edges ran on eight cores with `--outage`, three times. These are the survivors' p99s in ms. The host withheld cores in the first run.

| | Before the kill | The second after it | The second after the restart |
| --- | --- | --- | --- |
| On a core with a killed edge | 2.2, 2.1, 2.5 | 2.4, 1.6, 1.7 | **11.8, 4.9, 4.0** |
| On the other cores | 2.1, 1.8, 2.7 | 2.3, 1.9, 1.9 | 4.2, 2.2, 3.2 |

In a trace, the two cores with a starting edge went from 45% busy to over 90% for up to 0.3 s, and no other passed 70% then. A start under the plan of 960 edges takes 90 ms of the core before it listens, with an empty log, and 60 of those go on decoding that plan twice.
The generator then reads the edge's ids back, 32 every 2 ms. So most of the survivors' worst second comes from sharing a core with a start. All cores also shared the disk.

**I did not reproduce the 119 calls that failed at healthy edges.** Four real runs had none, and nor had the simulator, with that run's seed, edges and links at a tenth of its rate.
My guess is that they were at restarted edges. The judge calls an edge healthy 1 s after its process is launched, and a client takes up to 0.3 s to dial again. Here an edge answered after 0.10 to 0.25 s, and 119 calls are what one edge gets in half a second.
The judge now says how many failures were at an edge that had been restarted. They count as before.

## JSON over HTTP/1.1

The long answers were waiting in the kernel's queue of new connections. After any pause, such a client opens one for each call that it cannot send. The edge accepted four between two looks at the network, while it served the older connections' later calls by the dozen.
At 8,000 a second on the Xeon, `connect` to `accept4` took 25, 37 and 32 ms at p97. With 32 to a turn it took 8, 8 and 15. A port with TLS keeps to four, since a handshake costs as much as many calls, so **such waits remain there**.

These are three runs of `-clients 1 -transport json top`, with three clusters at once on one disk, while the host withheld cores.

| Reserves a second | The core's use | p99 before, ms | After | The longest before | After |
| --- | --- | --- | --- | --- | --- |
| 3,000 | 70% | 3.4, 4.0, 4.7 | 3.3, 4.9, 6.5 | 9, 13, 9 | 8, 14, 19 |
| 5,000 | 85% | 9.7, 5.5, 11.5 | 7.8, 6.4, 7.9 | 37, 11, 36 | 12, 12, 14 |
| 7,500 | 94% | 41, 39, 45 | 16, 25, 19 | 47, 86, 87 | 27, 36, 35 |
| 10,000 | 97% | 373, 201, 97 | 223, 68, 44 | 381, 208, 111 | 232, 75, 56 |

**10,000 a second within 5 ms is missed.** That is all that the core can do, at about 100 µs a pair, and a p99 of 5 ms has needed twice the room. The floor alone takes 40 µs, under TLS. Rare collections (`GOGC=1000`) gave 5.4, 5.7 and 8.5 ms at 5,000.

## Processor time

These are three runs of `benchmarks/edge beside`, over the floor's. All four ways in ran at once on four cores, which made the saturated ratios higher than in [the last entry](beside-the-floor.md). Compare only within a row. **Every aim is still missed.**

| | Saturated: before | After | Aim | 250 a second: before | After (aim 1.6) |
| --- | --- | --- | --- | --- | --- |
| Stream | 7.9, 8.0, 8.0 | 7.7, 7.7, 7.7 | 3 | 2.21, 2.13, 2.21 | 2.09, 2.10, 2.13 |
| Unary gRPC | 4.9, 4.9, 4.5 | 4.4, 4.4, 4.1 | 3 | 2.07, 1.98, 2.08 | 2.01, 2.00, 2.06 |
| JSON, HTTP/2 | 3.1, 3.3, 3.1 | 3.1, 3.0, 3.0 | 1.5 | 2.03, 2.00, 2.01 | 2.00, 2.04, 2.02 |
| JSON, HTTP/1.1 | 3.2, 3.0, 3.2 | 3.0, 2.7, 2.9 | 2 | 2.21, 2.34, 2.27 | 2.19, 2.19, 2.16 |

| Each by itself, saturated, in one run on the Xeon | Unary gRPC | JSON, HTTP/2 |
| --- | --- | --- |
| The yields, the garbage and the accepts | -3% | -1% |
| A step within 0.2 ms of a reading of the clocks is timed from it | -4% | -3% |
| A token's digest is taken once for a connection and a plan | -4% | -2% |
| A unary call's state is reused | +4% | -1% |

HTTP/1.1's figures in that run moved by a fifth either way, and say nothing. The last row shows no gain. It stays for the garbage that it saves.

At 250 a second, this is where an edge's time goes.

| | Share |
| --- | --- |
| Writing and syncing, in the kernel | 23% |
| Reading and writing the client's connection | 13% |
| Go's scheduler and poller | 8% |
| Decoding, deciding and encoding | 18% |
| The steps that make the frame, and that follow its sync | 19% |
| The log's goroutine | 6% |
| Peers | 6% |
| Timers, Go's monitor, stacks, segments and the rest | 7% |

The floor has the first three rows too. The next three take about 85 µs an operation here, and under 5 when saturated: a quiet edge runs each line once, with cold caches. So there is no hot spot.
An aim of 1.6 needs half of those three rows gone. Go's monitor is 1%, and the wake-ups of the log's thread about 4%.

## What only separate machines can tell

| Question | The smallest run |
| --- | --- |
| Is the ratio within 1.25 with one edge to a machine, with its own disk, a tunnel and 35 connections? | 40 one-core edges, and 39 steward machines on four hosts: `evening --edges 40 --links 400 --rate 10400`, by turns with the bare server, twice. |
| Does packing alone give 2.4? | The same, with those edges on 16 of the hosts. |
| Were the failed calls at restarted edges? | The full size, packed, with `--outage`. Compare `failed_after_restart` with `failed`. Forty edges restart only four, under a small plan. |
| Does a restart reach the survivors on other machines? | The first run with `--outage`. |
| What do backups on the steward machines gain when no backup shares its edge's core? | The first run, with `experiments/stewards/backups-on-machines.patch`. |
