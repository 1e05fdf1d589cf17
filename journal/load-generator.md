# Pacing the load, and judging it quickly

## Pacing

Latency counts from when a request was due, so a late generator is blamed on the edge. Three edges, 375 requests a second, two
alternating runs each, on a busy 32-core machine:

| Timer | Generator's lateness, p50 / p99 | Reported latency, p50 |
| --- | --- | --- |
| Go's own (`alarm_other.go`, built for Linux) | 0.46-0.48 / 1.13-1.14 ms | 1.53-1.65 ms |
| timerfd (`alarm_linux.go`) | 0.07 / 0.23-0.24 ms | 1.06-1.11 ms |

Linux uses the timerfd. The report prints the generator's lateness in every run, which showed at once that the 400-process runs
were short of CPU as well as of disk: its p99 there was 4 to 16 ms.

Sharing one core with its edge, a client took 9% of it at 250 reserves a second and 22% at 4,000, with their releases. On three
cores it sent 100,000 a second to one edge with 145% of a core, late by 2.3 ms at p99. No attempt was made to cut that further.

## The judge

The policy search judges a full-size record hundreds of times. `BenchmarkFullSize` has 7.5 million rows:

| Version | Time |
| --- | --- |
| Standing reservations added unsorted, the rest sorted in one piece | 3.1 s |
| One buffer, allocated once, for all sweeps | 2.8-3.1 s |
| Steps dealt into 65,536 slices of time before sorting | 2.2 s |

The second row was a wrong guess. The profile was led by `memmove`, but most of that was the benchmark building its input.
Sorting was 56% of the judge's own time.

A made-up record of 15 million standing reservations, 15 million requests and 30 million reads, in 250 parts, took 0.9 GB as
files. Reading and judging it took 110 s and 7.1 GiB, before the last row of the table, which adds a buffer of up to 0.8 GB.
