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

## Left alone

- At 120,000 a second the table and admission take a fifth to a quarter of the core, with no peak left in them. The rest is syncs, sockets
  and switching threads, which grow cheaper as a backlog makes the groups larger.
- While a busy log grows, its segments are filled with zeros first: 5 to 14% of the core, for the first minute or two.
- The gRPC server is now our own: see `transports.md`.
