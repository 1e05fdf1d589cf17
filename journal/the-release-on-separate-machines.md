# The release on separate machines

## The question

This was written before the run. The target is 1,000 machines at 250,000 reserves a second, with every edge within 5 ms. The [last run](where-the-time-goes.md#after-the-one-journal) had only 500 machines, and its build had no standby, hints, trial mode or record of rejections, all of which touch the path of a request.

One large machine cannot answer these, since its edges share a disk and nobody waits for a core:

1. Does the release carry the target's load with one edge to a machine, and how many undisturbed edges miss 5 ms, beside the bare server and 0.8.0 on the same machines?
2. With the outage at the peak, does any call fail at a healthy edge, and how much does the survivors' p99 rise?
3. What breaks first at twice the load?

A thousand machines were asked for, and no more than 500 could be had. So the run has the same shape as the last one, which lets the two be compared. The third question becomes whether those 500 carry the target's whole load.

## Method

`benchmarks/fleet/fleet.sh` ran 30 s of `evening` with `--edges 479 --links 2500 --seed 22 --hold 32s --rate 120000`, on be2a78f5. Each of 479 one-core virtual machines had one edge, its load generator and a network tunnel, with TLS and trusted disks. Twenty four-core machines were the steward machines. A round trip between machines took 2.4 ms.

The runs were in this order: the bare server, the release, 0.8.0, the outage, the bare server, the release, `trust_sync`, 0.8.0, and 250,000 reserves a second. An edge is *undisturbed* if its host took under 1% of its core.

## The judge's summaries

Every run of Headroom passed, with nothing overbooked, lost or revived. Each calm run had 3.5 million standing reservations and 3.5 million requests. A cell with two figures has both rounds.

| | Bare server | 0.8.0 | The release | With `trust_sync` |
| --- | --- | --- | --- | --- |
| The median edge's p50, ms | 0.58; 0.57 | 1.86; 1.84 | 1.82; 1.84 | 1.51 |
| Its p99, ms | 2.01; 1.95 | 8.89; 9.02 | 7.17; 7.33 | 6.21 |
| That over the bare server's | 1 | 4.4; 4.6 | 3.6; 3.8 | 3.2 |
| The fleet's p99, ms | 4.7; 4.5 | 28; 28 | 29; 29 | 29 |
| The median undisturbed edge's p99, ms | | 7.07; 7.20 | 5.41; 5.70 | 5.18 |
| Undisturbed edges over 5 ms | 0 of 297; 0 of 291 | 196 of 218; 244 of 266 | 142 of 223; 156 of 233 | 161 of 285 |
| For a Reserve: CPU, µs | 300; 301 | 1,754; 1,762 | 1,247; 1,251 | 1,154 |
| Context switches | 5.6; 5.6 | 45; 45 | 24; 24 | 21 |
| Flushes | 1.6; 1.6 | 5.9; 5.9 | 3.7; 3.7 | 2.1 |
| Packets, with the tunnel's own | 0.0; 0.3 | 12.4; 12.4 | 15.7; 15.5 | 15.7 |
| False rejects a million | | 707; 772 | 709; 712 | 717 |
| The same after one retry | | 0.8; 2.3 | 2.3; 1.4 | 1.1 |
| An edge's memory in MiB: median, most | | 51, 85 | 63, 102 | 63, 105 |
| The busiest steward machine's cores | | 1.14; 1.17 | 0.93; 0.92 | 0.91 |

**With the outage,** 49 nodes were killed at the peak and one more edge was cut off. No call failed at a healthy edge. The survivors' p99 in the next 5 s was 27 ms, against 29 in the calm runs. The edge that was cut off had a p99 of 4.7 ms. False rejects rose to 2,352 a million, since the dead edges' quota stays theirs.

**At 250,000 reserves a second,** which is the target's whole load on half of its machines, no call failed. The median edge's p99 was 17 ms, and false rejects were 2,727 a million. The busiest edge answered 5,889 a second with a p99 of 136 ms, on a core that was 82% busy and lost 17% to its host. The busiest steward machine sent 7,820 messages a second, with 0.99 of a core.

## What that says

1. **The target of 5 ms on every edge is missed, and by more than last time.** Two thirds of the undisturbed edges are over it, where the last run had one in six, and the bare server has none in either.
2. **The machines changed more than the build.** The same program for 0.8.0 went from three undisturbed edges in ten over 5 ms to nine in ten, and from 1,500 µs of CPU for a Reserve to 1,760. The release has 0.71 of its CPU and 0.81 of its p99, where 5fc8f97f had 0.74 and 0.88. The counts of switches, flushes and packets are those of 5fc8f97f. So the standby and the other features cost a lone edge nothing that this run can show, apart from 6 MiB of memory.
3. **The bare server did not slow down with them,** and it is the one program that sends no packets. That fits the [earlier finding](where-the-time-goes.md#what-stands-in-the-way) that the two prompt copies are the largest cost on these machines. So does the edge that was cut off: with no packets to send or take, its p50 was 1.3 ms and its p99 4.7, better than the median edge's. That is one edge, and no proof.
4. **A ratio to the bare server is not a property of the build alone.** It was 2.2 on one set of machines and 3.7 on another. I had taken 2.2 for a stable figure, and that was wrong. The manual now gives the newer and worse one.
5. **The outage's two aims are met:** no failed call at a healthy edge, and a survivors' p99 within 1.1 times the calm one.

No run has used a real network card, on which a packet costs microseconds. That is the measurement which would say whether a real cabinet meets 5 ms.
