# Chasing the tail on one busy core

This follows `one-core-scheduling.md`. Figures are p99 in ms from `benchmarks/edge`. Even the quiet machine is a guest on a
shared host, and one binary varied threefold between runs there, so only large or repeated differences were believed.

## Ways to wait for a sync

One run each. Stand-ins for the losers are in `experiments/syncs`.

| Way | Stream, 70,000/s | Unary, 10,000/s | CPU for that |
| --- | --- | --- | --- |
| Give up Go's processor at once (kept) | 7.2 | 7.4 | 84% |
| A plain call (`plain.go`), begun only when nothing else can run | 20 | 7.4 | 74% |
| Kernel AIO (`aio.go`) | 54 | 22 | 80%, besides the kernel's thread |
| Two processors | 41 | 18 | 94% |

Never giving up the processor (`raw.go`) used a quarter less CPU and had the best medians, but no better tail, and a hung disk would
freeze the process.

## The bottleneck, as it moved

1. **The generator.** The stream stalled near 90,000/s with the edge's core a third idle. I blamed the disk, but it stalled on tmpfs
   too. It was the generator's lock, and the benchmark now runs two.
2. **Garbage.** An operation allocated 1.25 KB. I expected protobuf; over half was copies of the log for the two backups. Batches now
   decode into reused messages, and the backups share one copy. This showed no gain in the tail above the noise.
3. **Cache misses**, a quarter of the time: see `reservation-table.md`.
4. **Collections.** I let a very busy edge keep more garbage, up to 256 MiB. Windows without a collection then had a p99 of 4, and
   those with one 17. Go polls the network only when nothing can run, or every 10 ms, and on one processor its sweeper can always run.
   A mass expiry that woke itself at once had the same effect. Expiry now rests between slices, and a sweep was interrupted to poll, until the second round.
5. **The kernel's scheduler.** Stalls of 25 ms remained. In an execution trace the log's goroutine did not run for 20 ms while the
   core was fully busy. A 20-line program showed why: a sync wakes several times, and each time waits for the running thread's slice.

| A sync beside a busy goroutine | p50, two runs | p99 |
| --- | --- | --- |
| Idle core | 0.26, 0.28 | 1.0, 2.5 |
| Busy core | 4.0, 4.1 | 8.8, 8.3 |
| A 100 µs slice for the syncing thread | 4.0, 4.0 | 8.3, 8.3 |
| The busy one yields every 100 µs | 0.33, 0.33 | 0.64, 0.64 |

The short slice was my first guess, and the cleaner one. The edge now yields while a frame is unsaved, and stops for 100 ms if a yield
takes long. Beside a program that never sleeps, that costs a little: 15 and 16 against 13 and 12.

## Is each part needed?

Unary gRPC at 12,500/s, three alternating rounds on a machine that others were using. "Behind" is a backlog of hundreds of ms.

| Variant | p99 | MiB |
| --- | --- | --- |
| Everything | 3.2, 8.3, behind | 311-399 |
| No polling during sweeps | 12, 22, behind | 313 |
| No yielding | 14, 14, 12 | 313 |
| At most 96 MiB of garbage | 5.5, 19, behind | 140 |
| Go's default collector | behind, behind, 18 | 47-155 |

Only the variant without yielding never fell behind, which worried me. Four runs beside deliberate competitors for the core did not
reproduce it, so I put it down to the shared disk. That is not proven.

## The second round: holding the rate

The figures above were from 3-second windows. Over 35 s at 80,000 a second p99 was 16 ms, and I expected compaction to be the cause. In
an execution trace, 9 of 13 long gaps between syncs were in or just after one collection: 13 ms of marking, then 20 ms of sweeping.

1. **Shipping** made 62% of the garbage (`compaction.md`), and the API most of the rest (`transports.md`).
2. **Marking** still took 7 ms with the table in large allocations. Pooled batches held 16 MB of pointers after any backlog. With
   answers encoded straight into bytes it takes 3 ms.
3. **How often.** With the allowance at a quarter of the live heap, an edge at 100,000 a second collected every 0.7 s, and that was a third
   of the answers later than 4 ms. The allowance is now 6 to 16 MiB, or an eighth of the live heap, and up to 160 MiB under lasting load. My
   first rule looked at one second only, and a leader's burst of handshakes would have taken it past 64 MiB.
4. **Polling during sweeps** was then no use, and is gone. It cost twice what the sweep did. Yielding to syncs stays, and was not tried again.

| p99, three alternating runs | Polling | No polling |
| --- | --- | --- |
| Stream, 120,000/s for 20 s | 4.2, 4.1, and one that shed | 4.5, 4.3, 80 |
| Unary, 22,000/s for 12 s | 4.1, 3.4, 45 | 4.4, 4.0, 18 |

To tell causes apart, a scratch build noted every collection, slow sync, slow turn and new segment, and the benchmark laid them against
its late answers. Collections now account for 0.1 to 0.5% of answers being later than 4 ms. The runs of 18 to 80 ms had hundreds of slow
syncs, a late generator, and seconds in which the host kept the guest's CPUs waiting. The benchmark now prints stolen time.

The two phases that passed 5 ms just after 1.5 million were placed did not come back on a quiet host. The likeliest cause is that the heap was then
growing into 200 MiB that had never been touched, and on this guest a page that the host has taken back costs about 20 µs. That is an
inference from profiles of other runs.

I had not tried JSON before removing the polling, and in the final runs its p99 at 3,000 reserves a second was 24 to 40 ms, where the first
release had twice passed. One run each on a busy machine gave 5.5 for that release, 25 with polling and 36 without, with one collection in the
window. So polling is not the cure, and JSON's tail may have become worse for another reason. I did not find it.

## The third round: 140,000 a second

At 140,000 a second for 20 s, p99 was 15, 57 and 434 ms. I had taken the rest of the core to be fixed costs that shrink under a backlog, and
they do not: with 170,000 offered the edge fell behind, still syncing 1,100 times a second. So it was short of CPU, at about 5.9 µs for a reserve and its
release. The profile was flat, and the gains were many and small. Shares are of the core, from `perf` on a busy machine.

| Change | What it had cost |
| --- | --- |
| No heap of expiries, and one look-up for a request (`reservation-table.md`) | About 5% |
| Admits encoded, and reserves, releases and extensions decoded, without the generated code | 10% in all, of which about a quarter went. I had expected over half |
| Ids kept in their batch's buffer, and peers' write buffers pooled | Two fifths of the garbage |
| Zeros for new segments written at an even pace, and synced once (`compaction.md`) | Most of the late answers fell in its bursts |
| A gauge tests before it divides | 3%, now 1% |

Ids in a reused buffer had been turned down, because one kept reference would corrupt an id. That is still so. The edge keeps none, `call.Request` now says so,
and the margin was needed: before this and the pooled buffers, two runs of 75 s had a p99 of 5.1, and after them 4.6 and 4.5. Those are separate
benchmarks, so the step is no larger than the noise between them. With less garbage the old rule would have collected just as often, so the allowance now rises with the cube of the rate.

A yield that took over a millisecond had stopped all yielding for 100 ms. The blame showed one stall of the host being followed by a run of slow syncs. It now takes two.

### What lost

p99 at 160,000 a second for 5 to 7 s, three rounds on a quiet machine. Each group is one benchmark. A star marks the first run on a fresh machine: see below.

| Variant | p99 |
| --- | --- |
| No spacing of syncs, zeros synced every 128 KiB | 408*, 5.2, 5.2 |
| Syncs at least 1.2 ms apart when frames are large | 7.7, 6.4, 10.4 |
| That, and backups' segments allocated without zeros | 6.6, 5.5, 7.3 |
| That, and the edge's zeros synced once | 5.4, 5.7, 5.6 |
| That, but the edge's segments allocated without zeros too | 6.9, 6.9, 5.9 |
| No spacing, and frames and zeros written with `O_DIRECT` | 6.2, 9.3, 5.1 |
| | |
| Kept, twice in each round | 250*, 22, 7.4, 4.8, 4.5, 5.0 |
| Syncs 1.5 ms apart, only under a backlog | 6.1, 5.8, 6.0 |
| Turns of 256 requests and a yield each 250 µs | 6.7, 6.6, 5.5 |

Spacing the syncs was my main hope, as they take a fifth of the core. It does raise the limit: at 180,000 a second, 2 ms apart under a backlog gave 8.9, 7.8 and
7.7 against 446*, 11 and 15. But no run with it passed 5 ms, and it would slow a caller who sends one large batch at a time. It is `experiments/syncs/testdata/spaced.patch`.
Turns of 48 requests were far worse (56 to 74 at 180,000). The `O_DIRECT` writer was a sketch that left out seals, and is not kept. It had stalls of 20 ms that I did not explain, and a restart would have had to read from the disk.
Writing an admit straight into its waiter, to save copying the answer, gained under 2% and was dropped.

### The first run on a machine

In all six benchmarks, the first run at a top rate on a fresh machine was far the worst, and Valkey's first run was once too. This guest's host supplies a page when it is first touched, and
takes free pages back. At 140,000 a second an edge touches about 25 MB of new memory a second for its first minute or more, two thirds of it the log's page cache. In such runs on
another machine, allocating pages was 6 to 9% of the core, where it is otherwise under 1%, and the generator was late too. That this is the cause is an inference.

Dropping each full segment from the cache would let the next one reuse its pages. I did not build it: the gain is for one or two minutes on one kind of host, and every restart would then read its log from the disk.

## Left alone

- Waiting for memory in the table is still a tenth of the core. Huge pages would help, but their first touch stalls (`reservation-table.md`).
- A collection takes about 9 ms of the core, every few seconds at the top rate. Most of the remaining garbage is the log's blocks (`compaction.md`).
- The gRPC server is now our own: see `transports.md`.
