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
cores it sent 100,000 a second to one edge with 145% of a core, late by 2.3 ms at p99.

## On a shared core

On separate machines the generator ran 1.1 ms late at p99, on its edge's core. I suspected parsing `/metrics`, its collector, growing
slices and the progress line. A profile at 250 reserves a second showed none of them. Go's monitor thread was 28% of the samples: every
ordinary system call wakes it. The rest was spread thinly over the kernel and gRPC.

Each row is `steady` in parts over TLS, with the data in memory so that other jobs' syncs stayed out. The machine was busy all the same.
"Raw" is socket and timer reads that do not tell the scheduler, and one thread for a light part. "Slices" adds a 100 µs scheduler slice
(`sched_setattr`), so that the generator takes the core as soon as it wakes.

| Load, runs | Version | Generator, % of a core | Late, p99 ms | Latency, p99 ms |
| --- | --- | --- | --- | --- |
| One edge at 125 a second, 2 | Before | 5.2-5.3 | 0.47-0.79 | 1.4-1.9 |
| | Raw | 4.2-4.6 | 0.42-0.50 | 1.2-1.4 |
| | Slices | 4.2-4.7 | 0.45-0.49 | 1.4-1.6 |
| One at 250, 3 | Before | 5.7-6.7 | 0.28-0.38 | 0.9-1.3 |
| | Raw | 4.8-6.1 | 0.42-0.45 | 1.2-1.3 |
| | Slices | 5.8-6.8 | 0.42-0.49 | 1.2-1.4 |
| One at 1,000, 3 | Before | 11.9-14.0 | 0.27-0.39 | 0.8-1.3 |
| | Raw | 8.9-10.3 | 0.30-0.37 | 0.8-1.0 |
| | Slices | 9.0-10.5 | 0.27-0.35 | 0.8-1.0 |
| Four at 250 on two cores, 1 | Before | 27.9 | 0.47 | 1.9 |
| | Raw calls alone | 20.0 | 0.38 | 1.4 |
| | Raw, with one thread | 15.0 | 0.49 | 1.4 |

Raw calls took the context switches at 250 a second from 2,270 a second to 880. They save CPU, most of all on two cores. **On one core
they bought no latency**, and at 250 a second the generator was 0.1 ms later at p99, which I cannot explain. The slices made no
difference that I could see, and were dropped.

Letting releases wait longer for a reserve to ride with would halve the wake-ups. It would also spare the edge syncs that real callers
would cause, so it was not done.

Some changes came from reading the code, and their effect was not measured. Only the wanted lines of `/metrics` are parsed. A part reads it
every 5 s and the focus link's books every 2.5 s, since each reading takes a turn of the busiest leader. A restarted edge had been read
back twice, once for the event and once for answering again.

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

For 1,000 edges, a made-up record of 22.5 million rows in 250 parts is 0.6 GB. On three cores:

| Step | Before | After | Change |
| --- | --- | --- | --- |
| Decoding | 17.1 s | 14.6 s | Numbers are read in the reader's buffer. It overlaps the uploads. |
| Merging | 12.0 s | 0.7 s | `slices.Concat` cleared 3 GB on one thread, while the collector spun waiting for it. |
| Judging | 14.0 s | 8.5 s | The small sorts run on every core. |

These are single runs, and first touching memory varies much on this machine. The parts' side needed nothing: generating one's rows
takes under 0.5 s, and an edge with 216,000 standing reservations placed them in 5 s, and was read back and uploaded in 4 s.
