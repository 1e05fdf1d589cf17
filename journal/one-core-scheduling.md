# Driving the node on one core

## The problem

The node is single-threaded and every admit waits for a sync. On a one-core machine Go has one processor (P), and
a goroutine in a system call keeps it until a monitor thread notices.

All figures are from `benchmarks/edge`, one edge pinned to a core of a machine that other jobs kept at a load of 17
to 80. Differences under a factor of two are noise.

## First design, and what was wrong with it

No loop goroutine: whoever has an event takes the node's lock, feeds it and flushes. That saves two hand-offs, and at
125 and 2,500 reserves a second every variant I tried looked alike. I nearly stopped there.

Unary gRPC at 5,000 reserves a second, each later released, showed the flaw:

| Variant | p50 | p99 | CPU |
| --- | --- | --- | --- |
| One P | 2,089 ms | timed out | 40% |
| One P, and a larger heap | 9.4 ms | 7,176 ms | 55% |
| Two Ps | 4.1 ms | 24 ms | 86% |
| One P, given up during the sync | 1.3 ms | 11 ms | 71% |

A backlog of seconds with the core mostly idle pointed at the scheduler. A request flushes and wakes the log's goroutine,
which runs next and holds the P through the sync. Nothing gathers meanwhile, so the next group is tiny too. The monitor
backs off to 10 ms when it finds nothing to do, and a sync is over long before that.

## Two cures, both kept

1. Tell the scheduler that the sync will block (`runtime.entersyscallblock`, which Go keeps for outside use).
2. Leave the flush until the other ready goroutines have had their turns.

At 8,000 a second, two runs each:

| Variant | p50, ms | CPU |
| --- | --- | --- |
| P given up | 1.9, 2.1 | 87%, 85% |
| Flush put off | 2.1, 1.7 | 78%, 76% |
| Both | 1.5, 1.6 | 80%, 81% |
| Flush put off, two Ps | 1.7, 1.7 | 87%, 89% |

Either one ends the collapse, which confirms the cause. The first also keeps a replica's sync from holding up the edge,
and the second also batches messages. Two Ps was my first guess, and it costs most. A local cluster still gives each
edge two: 400 edges on 8 cores started in 28 and 31 s with two, and in 32 and 36 s with one.

## The collector

With 6 MiB live, 16,000 operations a second brought a collection every 60 ms, each about 3 ms of the core. A fixed 12 MiB
ballast cost 13 MiB on every edge and showed no gain above the noise. The edge now allows as much garbage as it made in
the last second, up to 96 MiB. Unary gRPC, in two alternating pairs of runs:

| Reserves a second | Go's default: p99 ms, CPU, MiB | Paced: p99 ms, CPU, MiB |
| --- | --- | --- |
| 2,500 | 7.4 and 6.6, 58%, 34 | 3.0 and 5.7, 57%, 51 |
| 8,000 | 25 and 24, 90%, 39 | 9.0 and 12, 75%, 105 |

My first version set the allowance after each collection. The burst of allocation at a start could then have left an idle
edge with the largest allowance for two minutes, so it is now set by the clock.

## Left alone

At 125 reserves a second an operation costs about 500 µs of CPU and 11 context switches. Two thirds is the kernel. The
monitor thread is 18%, and I saw no clean way to quiet it.
