# The fleet at full load

[The traces on one machine](where-slow-answers-wait.md#what-only-separate-machines-can-tell) left five questions. Forty machines answer four of them.

## Forty machines

The build was 768bf860. Forty one-core virtual machines ran an edge each, with its generator and a network tunnel. Four more, with four cores each, ran 39 steward machines.
The trace was `evening --edges 40 --links 400 --rate 10400 --seed 22`. The order was Headroom, bare, backups moved, those three again, the outage, and the two packed runs. Every run of Headroom passed the judge, and no call failed at a healthy edge.

The hosts withheld over 1% of the core from about half of the machines, and up to 17%. The others are *undisturbed*. Processors differ between machines by up to a factor of two.

| p99, ms | Fleet | The median undisturbed edge | The worst of those | Undisturbed edges over 5 ms |
| --- | --- | --- | --- | --- |
| Headroom | 8.51; 7.68 | 2.83; 2.77 | 4.05; 4.86 | 0 of 15; 0 of 19 |
| With the outage | 5.54 | 2.69 | 4.16 | 0 of 18 |
| Backups on the steward machines | 8.45; 5.79 | 2.38; 2.58 | 3.94; 4.51 | 0 of 15; 0 of 25 |
| The bare server | 5.95; 5.41 | 1.75; 1.68 | 3.69; 2.64 | 0 of 19; 0 of 20 |
| Headroom, packed on 16 machines | 20 | 5.31 | 9.41 | 12 of 20 |
| The bare server, packed | 3.60 | 1.70 | 2.98 | 0 of 20 |

- **With one edge to a machine, no undisturbed edge misses 5 ms.** The fleet's p99 is set by the disturbed ones. Its ratio to the bare server's was 1.43 and 1.42, and about 1 in the run with the outage, so it says more of the hosts than of the edge. The median undisturbed edge has 1.6.
- **Packing alone gives the old gap.** The same edges, two or three to a core, have 5.6 times the packed bare server's p99, and the median undisturbed one 3.1.
- **A restart does not reach the survivors.** Their p99 in the 5 s after the kill was 5.73 ms, against 5.54 for that whole run.
- **Backups on the steward machines gain a tenth**, as on one machine. I had guessed that this would vanish once no backup shared its edge's core. They stay on the edges, for [the same reasons](where-slow-answers-wait.md#backups-on-the-steward-machines).

These runs were made twice, but for the packed ones. The first time, I gave the machines back before I had seen that the judge's files were not copied. Only its verdicts are known, and Headroom's five were passes.

## What only the full size can tell

Do 960 edges at 250,000 reserves a second keep 5 ms, and do calls still fail at healthy edges when 96 restart under the whole plan? That load needs about 100 cores for the edges alone, so one machine cannot carry it.
The table above shows that a packed run cannot answer the first half. So the smallest run that answers both has one edge to a machine: a calm run, the bare server and the outage. With fewer machines, a packed run still answers the second half, and compares with 36f29d99's.

Only 500 machines could be had. So the first half is asked of 460 edges, one to a machine, at the same rate for each. One more run of those asks what hints gain on real machines.

## Five hundred machines

The build was 46a3df44, with [the fix for a cut's events](a-cut-held-up-the-log.md). There were 460 one-core machines for edges, 39 four-core steward machines and a judge. Each column ran once, for 30 s, and [the judge's summaries](fleet-summaries) are kept whole.
Every run of Headroom passed the judge. **The hosts were far busier than for 36f29d99's run.** They withheld 7% of the median machine's core, and up to 63%. Only one edge in nine was undisturbed, against two in five then.

| 960 edges, packed, at 245,000 a second | Calm | Outage | Bare | 36f29d99: calm; outage; bare |
| --- | --- | --- | --- | --- |
| Fleet p99, ms | 30 | 52 | 9.8 | 10.9; 12.5; 4.5 |
| Undisturbed edges over 5 ms | 19 of 106 | 5 of 75 | 0 of 107 | 54 of 390; 45 of 269; 0 of 316 |
| The median undisturbed edge's p99 | 3.3 | 3.0 | 1.5 | |
| Messages a request | 0.47 | 0.45 | | 0.91; 0.86 |
| The busiest steward machine's, a second | 3,240 | 2,671 | | 6,856; 6,848 |
| A refill: p50, p99, longest, ms | 3.5, 47, 724 | 4.1, 63, 1,218 | | 7.4, 32, 724; 7.8, 41, 431 |
| False rejects a million | 3,081 | 4,930 | | 2,876; 4,900 |
| Calls that failed at healthy edges | 0 | 37 | | 0; 119 |

[Figures](../docs/figures.md#on-separate-machines) has the runs with one edge to a machine.

- **Messages have halved**, and both of their aims are met on real machines.
- **With one edge to a machine, no undisturbed edge missed 5 ms**, in 166 samples over three runs. The fleet did miss it, and so did the bare server.
- **Packed, nothing is gained.** The ratio to the bare server is 3.0, where it was 2.4, and the share of undisturbed edges that miss is about the same. I cannot say how much of the rise is the hosts'.
- **False rejects did not fall** on real machines without hints. With hints they went from 4,164 a million to 0.6.
- **Calls still fail at healthy edges**, but only when packed. The judge puts all 37 at edges that had been restarted, as [was guessed](where-slow-answers-wait.md#when-a-tenth-of-the-fleet-restarts). It counts each as 60 s, which is that summary's longest time.
- **The outage raised the fleet's p99** by 1.2 times, and 1.75 packed, where the aim is 1.1. The undisturbed edges' did not rise, and nor was the p99 in the 5 s after the kill over 1.07 times its own run's. So the hosts may account for that too.
