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
   A mass expiry that woke itself at once had the same effect. Expiry now rests between slices, and a sweep is interrupted to poll.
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

## Left alone

The profile is now flat. A unary call is mostly grpc-go's, and an HTTP/2 server of our own was not worth its risks: the stream is the
fast way in.
