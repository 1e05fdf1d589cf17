# A lone request's path, and its packets

## The question

On one-core machines the median edge's p99 is about twice that of a bare server with the same two syncs. One large machine cannot say what would close that gap, since its edges share a disk, its packets cost almost nothing, and its other work moves every timing by a third.
So, on thirty separate machines and by turns: how much do datagrams, fewer sweeps, fewer wake-ups of a backup, huge pages and a profile-guided build each gain?

**None gains more than the runs differ among themselves, and all together cut the p50 by 14% and the p99 by nothing that can be told.** So none ships, and the aim of 1.4 times the bare server is missed.

## Where one request's time goes

This is a trace of every system call on one edge's core, at 180 reserves a second, with TLS and a trusted disk. It has two requests that found the disk idle, and tracing adds to each figure.

| Stage, in µs | One request | Another |
| --- | --- | --- |
| Reading, decrypting and decoding it | 131 | 102 |
| Deciding | 109 | 111 |
| Making the frame, and the boot mark | 51 | 63 |
| Sweeping the lanes: two reads, each with its acknowledgement, and the copies' frames | 131 | 221 |
| Making the commit, and waking the courier | 55 | 74 |
| Two writes and two syncs | 691 | 2,033 |
| Waking Go's thread, and the boot mark again | 75 | 133 |
| Tagging, encoding, encrypting and sending two copies | 113 | 195 |
| Encoding, encrypting and sending the answer | 85 | 123 |

A saturated edge does all of that but the syncs in about 12 µs. So a lone request does not pay for instructions. It pays for cold caches: the first copy takes 55 to 100 µs to prepare, and the second, by the same code, 8 to 12.
The machines have no counters of misses, so that is an inference. It says that the cost goes by how much code a request touches, and that no faster version of one function can matter.

## What was tried

[`experiments/lanes/lone-path.patch`](../experiments/lanes/lone-path.patch) has a switch for each. They only bound a gain, and are not fit to ship.

- **Datagrams.** Small shipments go by UDP, sealed with a key that is drawn from the lane's TLS session. That authenticates them, and revokes them with the lane. Nothing is sent twice, so a lost datagram is mended only once the next is refused, and a paused backup's socket drops what a lane would keep. A real design would send more.
- **No nudge.** A shipment that carries evidence of a steward's commit waits for a sweep like any other.
- **Fewer sweeps.** A commit sweeps the lanes only if none has for 3 ms, and not 1 ms. So fewer requests wait for a sweep, and copies have more syncs to themselves.
- **Huge pages** for the program's code, constants and heap. A miss of the TLB is dear in a virtual machine.
- **A profile-guided build,** from a profile of lightly loaded edges.
- **Late acknowledgements** on a hushed lane, by `TCP_QUICKACK`. On one machine it saved none, at 1.8 for a Reserve, so it went no further. Linux acknowledges every second segment once it has seen two of one size. It would also let a small congestion window hold frames back.

Thirty one-core machines each ran an edge, its load generator and a tunnel, beside three two-core steward machines. The disks were trusted, and were ext4 on a loop device, and the MTU was 1,500.
`benchmarks/fleet/fleet.sh` replayed 12 s of `evening --edges 30 --links 300 --seed 41 --hold 32s --rate 7500`. The variants ran in the table's order, three times, and every run of Headroom passed the judge.

| The median edge | p50, ms | p99, ms | The edges' p99s, as a geometric mean | Its machine was busy, % | Packets a second |
| --- | --- | --- | --- | --- | --- |
| The bare server, with two syncs | 0.86; 0.85; 0.86 | 3.4; 3.1; 3.8 | 3.5; 3.5; 3.7 | 17 to 18 | 120 to 150 |
| Unchanged, at a82665d5 | 1.93; 1.97; 1.92 | 9.9; 6.5; 6.3 | 10.8; 7.8; 7.7 | 48 to 49 | 2,760 |
| Datagrams | 1.70; 1.82; 1.79 | 7.4; 7.3; 7.3 | 8.1; 9.3; 8.4 | 44 | 1,930 |
| No nudge | 1.75; 1.79; 1.83 | 8.8; 7.5; 6.8 | 8.5; 7.9; 8.2 | 49 to 51 | 2,690 |
| Fewer sweeps | 1.58; 1.82; 1.92 | 8.5; 6.0; 6.8 | 8.9; 7.8; 9.1 | 48 to 50 | 2,720 |
| Huge pages | 1.91; 1.83; 1.77 | 7.5; 7.1; 6.6 | 8.0; 8.2; 8.0 | 47 to 50 | 2,790 |
| A profile-guided build | 1.75; 1.94; 1.95 | 6.1; 7.0; 6.9 | 7.7; 8.6; 9.1 | 48 to 49 | 2,780 |
| Datagrams, fewer sweeps, huge pages and that build | 1.64; 1.73; 1.62 | 7.5; 7.7; 6.1 | 8.1; 7.4; 7.4 | 44 to 46 | 1,920 |

The median refill took 4.5 to 6.6 ms, and each run had 2 to 5 false rejects, whatever the variant.

- **Datagrams do save the 30% of packets that was expected,** and 4 points of the core, and 9% of the p50. They gain nothing at p99, even at their cheapest. That does not pay for a second transport which loses more.
- Huge pages cost 19 MiB. I had expected most from them, and they gave 5% of the p50, or 2% in three runs beside an unchanged edge on one machine.
- The nudge stays. Without it a backup would bear witness up to 5 ms later, for 8% of the p50 and nothing at p99.

## What the slow answers wait for

I had guessed that the tail was the edge's own chores, such as collections, checkpoints and the check of its stamp. So one more run sampled each core every 250 µs, and the edge noted when it took and answered each request.
This is the mean of the twenty machines with the lowest p99, on their own disks. A request counts from 0.3 ms before it was taken. The sampling made the run slower than the others.

| During a request, in µs | The middle half | The slowest 2% |
| --- | --- | --- |
| No sample was taken, as when the host has the core | 116 | 1,792 |
| The tunnel | 220 | 807 |
| A thread of the guest's kernel, `kdamond` | 1 | 465 |
| The courier writes and syncs | 220 | 475 |
| The edge ships and answers | 151 | 448 |
| The edge decides | 106 | 295 |
| The core is idle, and waits for the disk | 293 | 343 |
| **The edge's chores:** collections, the stamp and Go's monitor thread | 6 | **176** |

The guess was wrong. The chores are about 3% of a slow answer. Half is the host, the tunnel and one kernel thread, and most of the rest is ordinary work, of this request and those that queued meanwhile.

## What stands in the way

A machine is busy for 48% of the time under Headroom and 18% under the bare server, and a request that takes twice as long meets twice as many of the machine's stalls. Of those 30 points, the tunnel has 11, and about as many are the edge's own code, run cold.
Both follow from two prompt copies of every frame, which is the promise that a lost disk loses only one trip's answers. [Without copies](where-the-time-goes.md#what-stands-in-the-way) the p99 was 1.25 times the bare server's.
So on these machines the aim needs either a weaker promise or a network whose packets cost less. No run has had a real network card, or a core that it did not share with other guests.
