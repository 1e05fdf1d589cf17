# Where a paired answer waits

At 6,000 reserves a second, a paired edge's p99 was to stay within 5 ms, and within 1.5 times a lone edge's. Ten of [twelve runs](following-the-leader.md#the-answers-times) missed the first aim, and three the second.
The largest cause was that the leader waited for the standby before it wrote its next frame, which [has its own figures](standby.md#running-ahead-of-the-standby). This entry begins after that change.

All runs are of `verify/doors/pair/takeovers -takeovers 0`, by turns, on a 32-core virtual machine whose one disk all four nodes share. Each table had a fresh machine, and those differed by a fifth, so compare only within one.

## The limit

A request waits for the commit that is under way, and then for its own. A paired one waits for the slower of two such, and for two hops between processes.
`experiments/pair/floor` has three threads commit as the journal does, with no other work and no hops.

| The disk alone: p50; p99, ms | Lone | Paired |
| --- | --- | --- |
| One sync | 0.41 to 0.50; 0.78 to 0.90 | 0.46 to 0.55; 0.83 to 0.93 |
| Two syncs | 0.68 to 0.82; 1.11 to 1.36 | 0.77 to 0.94; 1.19 to 1.43 |

Those are six runs. In five on a machine whose host was busy, the disk's own p99 was 3 to 12 ms, and the edges' 6 to 63.

A hop to a process that sleeps takes about 0.14 ms here. So **pairing must cost about 0.35 ms at the median**, and the limit of a paired p99 is about 1.2 ms, or 1.6 on a trusted disk, from the decision to the answer's release. The caller's own way there and back adds 0.6 ms at the median.

## The steps

[A patch](../experiments/pair/steps.patch) notes when each frame passes each point in each process, and joins those by its position. These are means of three runs on untrusted disks, in µs. Typical answers are the middle fifth.
The standby's side is nearly always the slower, so the leader's own commit is left out.

| Step | Typical | Slowest 1% |
| --- | --- | --- |
| From the decision until its frame is written | 322 | 755 |
| Until the frame is handed to the socket | **110** | 248 |
| Until the standby has taken it | 161 | **1,638** |
| Until the standby's commit begins | 145 | 410 |
| That commit | 534 | 1,198 |
| Until the acknowledgement is handed to the socket | **57** | 112 |
| Until the leader has taken it | 185 | 406 |
| All | 1,524 | 4,789 |

Much was right already. A frame leaves in the step that writes it. The standby saves all frames that have come in one commit, starts that before it replays them, and acknowledges in the step that hears of the sync.
No timer is on the way, and neither a lane's hush nor the wait for a slice to write in applies to the other half.

Two things were not. Each message waited for the rest of its step, for the committer and for a new goroutine. And the slowest answers waited mostly for a standby that was not listening.

## Writing from the step

A lane was already written from the step, through a spool that never blocks. The connection between the halves now is too.
A spool must be there from the handshake on, and a new standby may call before its edge has the plan that names it. So a connection from any node beyond the plan gets one as well.

The two steps in bold fell from 167 µs to 29. The leader's own commit begins about 35 µs later, which no typical answer waits for.

| Three runs, ms | Paired p50 less the lone one | Paired p99 |
| --- | --- | --- |
| Untrusted, through a goroutine | 0.44, 0.37, 0.44 | 4.80, 3.65, 4.74 |
| **From the step** | 0.34, 0.28, 0.35 | 4.80, 3.97, 4.34 |
| Trusted, through a goroutine | 0.43, 0.46, 0.47 | **5.33**, 4.65, **5.11** |
| **From the step** | 0.32, 0.33, 0.37 | **5.03**, 4.78, 4.68 |

So it gains 0.1 ms at the median, and nothing that shows at p99.

## A standby keeps its processors

A node that uses under 70% of a core [keeps to one processor](one-processor.md). In a profile the leader used 73% and the standby 26%. So whatever the standby does beside its steps, such as a collection or a checkpoint, leaves its leader unheard.
It now keeps all its processors while the leader waits for it. A local cluster's nodes have two.

| Three runs | Paired p99, ms | Its ratio to the lone edge's |
| --- | --- | --- |
| Untrusted, with one processor | 3.85, 3.32, 3.32 | 1.25, 1.16, 1.23 |
| **With two** | 3.23, 3.18, 3.19 | 1.13, 1.10, 1.10 |
| Trusted, with one | 4.09, 4.45, 3.85 | 1.22, 1.29, 1.16 |
| **With two** | 4.45, 3.85, 3.88 | 1.10, 1.18, 1.14 |

The ratio fell in each of the six rounds, and the median did not change.

## Both together

| Three runs, ms | Paired p99 before | After | Lone p99 after |
| --- | --- | --- | --- |
| 6,000 a second, untrusted | **12.6**, 3.84, 4.86 | 3.64, 3.65, 3.94 | 2.91, 3.14, 3.36 |
| 6,000 a second, trusted | **13.3**, 4.27, 4.69 | 3.91, 4.49, 4.33 | 3.27, 3.73, 3.68 |
| 250 a second, untrusted | **5.97**, 2.78, 3.18 | 2.08, 2.47, 2.31 | 1.97, 2.72, 2.34 |

In the first run before, the machine waited for its host, and the lone edge was nearly as slow. Without that run, all processes together took 30 to 33 s of CPU time at 6,000 a second before and 29 to 33 after, and at 250 a second 7.6 to 8.4 and 7.0 to 7.9. The standby's own was not measured.

Six more runs of both, untrusted and with the probes, gave 3.29, 3.50, 3.57, 3.51, 3.27 and 4.98 ms, at ratios of 1.05 to 1.22.

## What did not help

| Guess | Result |
| --- | --- |
| The collector is the standby's stall. It runs about once a second, for some milliseconds. | With `GOGC=off` the p99 was **6.16**, 3.73 and 3.25 ms, against 3.85, 3.32 and 3.32. A heap that only grows has costs of its own, so this does not clear the collector. |
| A standby sweeps up its copies after its commit has begun, so they need another. | Sweeping first changed neither the number of commits nor the p99: 4.08 to **5.46** ms against 3.97 to **5.03**. |
| The leader should keep its processors too. | Ratios of 1.19, 1.14 and 1.13 against 1.10, 1.18 and 1.14. |

The patch has these as variants.

## What stands in the way

At 6,000 a second pairing now costs 0.27 to 0.34 ms at the median, which is the limit. From the decision to the answer's release the p99 is 2.3 to 2.4 ms, or 3.0 to 3.8 on a trusted disk, which is about twice the limit.

- **Most of it is a lone edge's too.** That takes 1.9 ms and 2.3 to 3.1 for the same span. A commit beside the nodes' other work takes about 0.48 ms where the bare threads' took about 0.3.
- **The standby still stalls.** The slowest 1% wait 0.5 to 1.3 ms on average for it to take their frame. Six runs had 30 stalls of over 1.2 ms, and 19 of them came with the pieces of a volume of events that the standby was fetching. So did all seven of over 3 ms, the longest of which took 5.8.
  Few were in a long step. The pieces presumably hold up the connection and the one goroutine that reads it, which the frames need too. Smaller pieces, or a connection for the frames alone, were not tried.
- **The two hops** are 0.28 ms, most of it presumably the waking of an idle virtual core. Only a standby that spins would save that, and a real network adds its own.
- **A trusted pair has only 0.5 ms to spare,** on a machine whose commit takes 0.7 to 0.85 ms. A pair with a disk for each half was not measured.
