# One processor, until an edge needs more

## The problem

With [lanes](copies-wake-nobody.md) and [one journal](one-journal.md), the stadium's median edge still used 0.62 of 0.8.0's CPU, and the aim was half. In its profile Go's scheduler had 15%, against 7% in an edge on one core.
A request passes through five goroutines, of which one can work at a time. With a processor to spare, Go wakes a second thread for each, which looks for work, finds none and sleeps again. Any edge on a machine with several cores pays that.

## The options

| Option | Verdict |
| --- | --- |
| Give a local cluster's edges `GOMAXPROCS=1` | It would mend the benchmark, and no real machine. |
| Always one processor | A busy edge could no longer decode and collect on other cores. |
| Flush in the goroutine that submits, which saves one hand-off and one step | Not built. On one core the flusher's own part is 0.6% of the profile, and it lets requests that came together share a sync. |
| **One processor while the process uses under 70% of a core** | Chosen. A step looks at the process's time every 20 ms, so there is no timer. One busy period brings all processors back, until a second has passed without one. |

An edge keeps its promises on one core, so one processor is a state that is tested anyway. Steward machines keep all of theirs.

## What it gains, and costs

The stadium, on a quiet machine with 32 cores, by turns:

| | Two processors | One while that is plenty |
| --- | --- | --- |
| The median edge's part of a core, % | 18.5, 19.9, 19.7 | 15.3, 14.3, 16.3 |
| p50, ms | 1.62, 1.77, 1.82 | 1.76, 1.55, 1.85 |
| p99, ms | 3.36, 4.03, 3.55 | 4.06, 3.23, 3.84 |

I had expected a shorter p50 too, with no core to wake on the way. There is no difference to see.
The median edge now has about half of the 31 to 32% that 0.8.0 had on such a machine, in an earlier run.

The risk is work beside the admits that used to have another core. This is `benchmarks/edge calls`, changed to give the edge four cores and 500 reserves a second, in three rounds:

| Beside the admits | Their p99, ms: always four | One while that is plenty | % of a core: four | One |
| --- | --- | --- | --- | --- |
| Nothing | 1.9, 2.3, 2.0 | 2.7, 2.2, 2.1 | 39, 43, 40 | 31, 37, 28 |
| `Get` | 2.5, 2.5, 2.2 | 1.9, 2.0, 2.0 | 63, 61, 60 | 40, 40, 39 |
| `List` | 4.2, 3.1, 3.0 | 3.5, 3.5, 4.9 | 64, 65, 62 | 64, 63, 48 |
| A compaction, under a flood of renewals | 4.0, 3.6, 3.7 | 3.3, 3.6, 3.3 | 130, 133, 130 | 138, 137, 129 |
| A mass expiry | 2.9, 2.8, 2.4 | 3.0, 2.8, 2.2 | 41, 43, 38 | 38, 39, 28 |

With nothing beside them, the p99.9 rose from 2.5 to 2.8 ms to 3.1 to 4.1, presumably since a collection no longer has a core of its own. The worst `List` came close to 5 ms. Both are what an edge on one core has too.

## What a model tester found

**The change itself [stalled the edge](bugs/more-processors-waited-for-a-collection.md)** for the rest of any long collection, also on one core. It is now made outside the steps.

These are three rounds on a quiet machine, with four cores for the edge and 500 reserves a second, before that fix. The second round was disturbed in every row.

| Beside the admits | Their p99, ms: always four | One while that is plenty |
| --- | --- | --- |
| Nothing | 5.8, 3.7, 3.7 | 4.0, 15.4, 5.4 |
| A storm of TLS handshakes | 6.1, 4.4, 6.0 | 5.8, 5.0, 5.6 |
| Waves of 100 handshakes | 4.2, 3.7, 5.3 | 4.8, 8.8, 4.1 |
| A change of a large plan | 7.7, 7.3, 28.8 | 7.6, 10.6, 5.5 |

An edge that shares its cores may be saturated with under 70% of one, and so never ask for more. With two cores, a busy loop on each and 35,000 reserves a second, the p99 was 25 to 31 ms, against 22 to 36 with both processors. So that was left.

Three edges that are offered 50,000 reserves a second each fall behind, and did so before lanes and this change: after 2 s the p99 was 444 to 524 ms, against 451 to 541. It is not the generator, which sent within 2.2 ms at p99.
Each edge used 1.3 to 1.5 cores of the two that a local cluster gives it, and answered in about 4 ms what it had read. So the requests wait unread in their stream.
