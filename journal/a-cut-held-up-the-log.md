# A cut's events held up the log

A cut over 9,000 paths gave admits on another path a p99 of 35 ms. Two entries had blamed a garbage collection, since one of about that length ran in every trace. Nobody had switched the collector off.
With `GOGC=off`, three quiet runs had 40, 35 and 34 ms.

## The cause

I printed when each slow answer was due. They came in bursts of 40 ms, five a second, and only in the second half of the cut. A trace of one burst showed a core that was mostly idle, and no frame on its way to the disk.

The log waits once half of the events that memory holds are in no volume, so that callers cannot outrun the disk. The mover was to pause at the same mark. It comes before the archive in a step, so it took every slice until it reached that mark, and the log stopped with it.

| Option | |
| --- | --- |
| Give the archive its turn before the mover | Not built. A slow disk would still let the mover reach the log's mark. |
| **Pause such work at a third, and the log at a half** | The archive begins at a quarter at the latest, so it always has work while the mover waits. |

`TestTheEventsOfALargeCutHoldUpNoAdmit` showed a wait of 48 ms on the simulator's clock. The tests of a step's budget could not see that, since no step was long.

The change moved the timing in one of those tests, where a plan's switch and the full report after it then passed the budget by 1%. Reports now wait for the next step once half of the budget is spent.

## Figures

These are p99s in ms, of `benchmarks/edge stalls` by turns on a quiet machine. The first pair of runs was slower throughout. The cuts take no longer than before.

| | Reserves a second | Before | After |
| --- | --- | --- | --- |
| 9,000 paths | 250 | 38, 36, 34 | 4.8, 5.2, 4.8 |
| | 6,000 | 21, 9.9, 8.7 | 8.4, 9.3, 7.2 |
| 4,000 paths | 250 | 10, 6.0, 5.5 | 5.8, 7.1, 5.2 |
| | 6,000 | 40, 5.9, 5.7 | 7.7, 5.7, 4.2 |
| A million reservations | 250 | 11, 5.2, 5.3 | 7.7, 6.4, 4.7 |
| | 6,000 | 10, 7.8, 6.7 | 7.0, 6.3, 5.3 |

Only the first row's gain is clear of the noise. A slice of the mover takes 0.5 to 1.3 ms in the traces, where the pacer counts 0.3, and an answer can meet several.

## What is left

| Event | p99 with `GOGC=off`, at 250 a second | Cause |
| --- | --- | --- |
| Classes are added | 7.8, 7.0, 8.6, against 12 to 27 | Here a collection is about half. The plan's switch is one step. |
| `token add` under a plan of 1,000 edges | 15, 10, 60 | The edge that serves the command decodes, encodes and digests the whole plan several times, for 10 to 23 ms each with no pause. A codec that pauses was not built. |
