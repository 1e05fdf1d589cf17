# An edge's own path, beside a bare server

This follows `one-core-scheduling.md`, which left a request at 11 context switches and 500 µs, and "saw no clean way to quiet" Go's monitor thread.

## The floor

A durable answer needs one wake-up, a read, a write to the log, a sync and a write to the socket. On these guests the sync itself sleeps twice, so the floor is three context
switches. `benchmarks/bare` is that and nothing else, under the real client, TLS and trace. An edge must also survive a disk that hangs, so some other thread has to do the waiting.

| For one operation, at 125 reserves a second and their releases | Context switches | Processor time |
| --- | --- | --- |
| f8b4096 | 8 to 9: nearly half are the monitor's | about 420 µs |
| With couriers | 7 | about 350 µs |
| The bare server | 3 | about 280 µs |

Those are single readings by `perf stat`, with one processor, on a busy machine. With two processors, as a local cluster gives, both versions had 13.
On a busier edge of a real fleet, a sync came with 7.3 switches and the bare server's with 3.3. Two of our seven fall while the disk works, and delay nobody.

## The cause

Any system call that Go knows might block wakes the monitor, which then looks in every 20 µs. The sync also handed the processor to a second thread. The write before it and the seal after it were ordinary calls too.

| Option | Verdict |
| --- | --- |
| Sync on the serving thread, hidden from the scheduler (`experiments/syncs/testdata/inline.go`) | The least possible, but a hung disk freezes the process. Built to see what safety costs. |
| Kernel AIO | It lost before (`busy-core.md`), and it leaves the buffered write on the serving thread, where a frozen file system would block it. |
| io_uring | Not built. Containers often forbid it, so it would need a second way beside it. |
| Keep the monitor at its slowest pace, by parking a second processor | Not built. It costs 200 wake-ups a second when idle, and the first row shows that there was nothing more to gain. |
| **A courier**: a thread that leaves the scheduler once, takes errands by one eventfd, and answers by another that Go's poller watches | Chosen. It uses the one runtime hook that we had already. |

A frame's write and sync are one errand. The seal now waits for 50 ms of quiet, so a busy log writes none. With the file system frozen by `fsfreeze`, one processor and `GOGC=1`,
a Reserve got `unavailable` after 2.0 s, `status` went on answering, and admits resumed after the thaw.

## What each change gains

13 edges on one-core virtual machines and three steward machines, `evening` at 250 reserves a second an edge, 12 s a run. The variants took turns, three rounds. The last but one column is the
geometric mean of the edges' own p99s, which moves less than the fleet's. Times are in ms.

| | p50 | Fleet p99 | The edges' p99 | % of the median edge's core |
| --- | --- | --- | --- | --- |
| f8b4096, whose edges lead | 0.85, 0.85, 0.91 | 4.25, 4.51, 4.29 | 3.73 | 15-18 |
| Steward machines and late seals, with the old hand-over | 0.80, 0.81, 0.86 | 3.66, 3.81, 3.73 | 3.35 | 16-17 |
| **And couriers** | 0.75, 0.78, 0.75 | 3.85, 3.29, 3.33 | 3.05 | 12-13 |
| The unsafe sync on the serving thread | 0.76, 0.76, 0.72 | 3.62, 3.36, 3.17 | 3.08 | 12-14 |
| Couriers, with backups shipped only every 1.5 s | 0.81, 0.78, 0.74 | 3.81, 3.17, 3.02 | 3.04 | 13-14 |
| The bare server | 0.65, 0.59, 0.57 | 3.12, 2.50, 2.33 | 2.22 | |

So the courier is as good as no thread at all. No edge that lost under 1% of its core was over 5 ms in those three runs, against 5 of 35 for f8b4096. But the fleet's p99 is 1.23, 1.32 and 1.43 times the bare
server's in the same round, where the aim was 1.25. At 1,540 reserves a second an edge it was 1.7 to 1.8, and 1.8 to 2.3 before couriers. A replica's sync took 0.75 and 0.90 ms there, against 0.88 and 0.89.

Kernel AIO had lost at high rates, and a courier's answer also waits for Go's poller, so I checked those. This is `benchmarks/edge top` on a quiet machine, three alternating runs of 3 s, as p99 in ms.

| Reserves a second | Before | With couriers | % of the core: before; after |
| --- | --- | --- | --- |
| Stream, 250 | 1.2, 1.4, 1.2 | 1.3, 1.2, 1.3 | 15-17; 12-13 |
| Stream, 6,000 | 1.7, 2.1, 1.7 | 1.4, 1.4, 1.6 | 72-77; 65 |
| Stream, 60,000 | 4.5, 4.3, 3.1 | 3.4, 3.4, 3.7 | 89-90; 90-91 |
| Stream, 120,000, which neither holds there | 287, 22, 40 | 47, 27, 67 | 95-97; 95-96 |
| Unary gRPC, 2,500 | 1.8, 2.3, 1.7 | 1.6, 1.4, 1.8 | 55-60; 46-50 |
| Unary gRPC, 12,000 | 3.8, 3.8, 3.5 | 2.6, 2.9, 3.5 | 86-87; 80-85 |
| JSON, 3,000 | 19, 3.9, 5.1 | 45, 2.1, 2.6 | 78-82; 70-73 |

## What gained nothing

I was sure that the rest of the tail was background work. These are at 690 reserves a second an edge, three rounds, and all but the first and last have the short slice too.

| | The edges' p99 |
| --- | --- |
| As shipped | 3.27 |
| A scheduler slice of 100 µs for the edge's threads | 3.34 |
| Couriers of backups and of new segments at a lower priority | 3.34 |
| No collections | 3.31 |
| No writing of other edges' backups | 3.51 |
| Segments made beforehand | 3.63 |
| The last three together | 3.75 |
| No yielding to a sync | 3.65 |
| The bare server | 2.32 |

The short slice had won four pairs of four on the fleet's p99 in earlier runs, and I nearly shipped it. Letting a sync start before a step's messages are written, by a `runtime.Gosched` in the peers' pump,
gave 3.56 against 3.25 on thin links with 1.2 messages a request.

## Where the rest is

A profile of only the slowest 3% of answers, on five machines, has the same shape as the whole, but for two outsiders. A kernel thread of these guests takes 2 to 4 ms twice a second, which is 0.7% of the time, and so
leaves only 0.3% for anything else below the p99. The network's tunnel takes 1 to 2% of the core for an edge's messages. Otherwise slow answers are moments in which everything runs slowly, and an edge has more to run:
a usual answer has 250 to 500 µs of its process, against the bare server's 150 to 380. That excess is spread flat. The boot mark is 3% of the process, the clocks 1%, and the decision itself 4%.

## Left alone

- Mapping the boot mark would save three small writes, 2% of the process. A full or truncated file would then be a signal in place of an error.
- Without a journal, ext4 writes the inode in a sync whenever its time has changed, which is a quarter of a sync's processor time. The bare server pays that too.
