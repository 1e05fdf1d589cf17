# What the rebuild costs

Since 36f29d99 the edge's recovery was rebuilt and split into packages, messages became protobuf, a trusted disk answers in one sync, events go to volumes, and slack is bounded by region.
All of that had been timed only on an overloaded machine. So the release and the new code took turns on 32-core virtual machines that ran nothing else (AMD EPYC, ext4, no TLS on the API). Their hosts had other tenants.
Each ran three times with no warm-up, and no run is left out. The new code is 02f27d84, or a build up to half an hour older. Nothing in the product was changed for these runs.

```sh
CGO_ENABLED=0 go build -o bin/ ./cmd/headroom ./benchmarks/{edge,busiest,recovery}
edge="bin/edge -binary $PWD/bin/headroom -core 3"
```

## A trusted disk

This is `$edge -trust=BOOL -clients 1 -rates 250,6000 -window 7s top`, which the judge passed each time. For `-trust`, the release was given this tree's `main.go`, `rig.go` and `site.go` of the benchmark.

| Rate | Code | Disk | p50, ms | p99 | p99.9 | % of the core |
| --- | --- | --- | --- | --- | --- | --- |
| 250 | Release | Untrusted | 0.67, 0.87, 0.88 | 1.1, 2.5, 3.0 | 1.8, 3.9, 5.2 | 11.5, 15.1, 14.8 |
| | | Trusted | 1.14, 1.14, 1.05 | 3.2, 2.1, 2.0 | 4.7, 4.7, 2.8 | 21.5, 20.9, 19.4 |
| | New | Untrusted | 0.76, 0.68, 0.69 | 2.8, 1.1, 1.2 | 3.7, 2.4, 1.6 | 13.6, 11.8, 11.6 |
| | | Trusted | 0.77, 0.69, 0.72 | 1.5, 1.2, 1.3 | 1.9, 3.0, 1.7 | 13.1, 11.7, 12.2 |
| 6,000 | Release | Untrusted | 0.68, 0.89, 0.87 | 1.4, 2.7, 2.7 | 2.9, 4.6, 5.3 | 65, 66, 68 |
| | | Trusted | 2.22, 1.29, 1.29 | 6.4, 2.8, 2.5 | 8.3, 4.6, 3.3 | 66, 75, 75 |
| | New | Untrusted | 0.77, 0.71, 0.80 | 2.0, 1.8, 2.3 | 3.6, 3.2, 5.1 | 66, 65, 67 |
| | | Trusted | 0.70, 0.86, 0.83 | 1.9, 3.0, 2.1 | 3.1, 5.4, 3.8 | 67, 66, 65 |

Trust now multiplies the median by 1.01, 1.01 and 1.04 at 250 a second, and by 0.91, **1.21** and 1.04 at 6,000. The aim is 1.1. The host took 1.1% of the core during the 1.21, and 9.9% during the release's 2.22 ms.
An earlier build's p99.9 of 32 to 47 ms on the busy machine did not come back: the longest trusted answer took 8.1 ms.
At 6,000 a second the edge's memory rose from 55 or 56 MiB to **63 to 66**. The open volumes may explain that, but I took no heap profile.

## A saturated core

By turns, `$edge cost` gave the release 7.7, 8.1 and 8.5 µs for a Reserve and its Release, and the new code 9.3, 7.9 and 9.3. Trusted, they had 12.4, 7.5 and 10.5, and 8.1, 11.6 and 8.6.
The host's noise hid the difference. So both then ran at once on the same core, untrusted.

| | µs |
| --- | --- |
| Release | 7.75, 6.67, 7.79, 6.48, 7.68, 8.71 |
| New | 9.48, 8.35, 9.72, 8.15, 10.52, 10.32 |
| Ratio | **1.22, 1.25, 1.25, 1.26, 1.37, 1.18** |

One such pair under `perf record -g`, on the busy machine, divides as follows.

| µs | Release | New |
| --- | --- | --- |
| Deciding, which the split touched | 2.70 | 2.83 |
| Making volumes, lending them and saving them | | 0.41, 0.11, 0.13 |
| Encrypting and sending to peers | 0.30 | 0.80 |
| Writing logs | 0.66 | 0.99 |
| The rest | 4.90 | 5.48 |
| All | 8.56 | 10.75 |

The split costs little. At least half of the rise is the events' second trip to the disk and to two backups. No small change would remove that, and it does not show at 250 or 6,000 a second, so it stays.

## A lagging reader, and a fence's end

This is `$edge -rates 1355 -only quiet,fence-end,backlog-restored stalls`. The release's benchmark has only the first.

| Event | p99, ms | Longest | A bare sync's p99 |
| --- | --- | --- | --- |
| None, on the release | 1.5, 1.5, 1.7 | 4, 5, 3 | 0.7, 0.7, 0.8 |
| None | 1.6, 1.7, 1.8 | 5, 5, 5 | 0.9, 0.7, 0.7 |
| A fence ends over 1.5 million reservations | 4.4, 3.4, 3.6 | 9, 5, 7 | 2.1, 1.2, 0.9 |
| An hour of events is read after a lost disk, in 53 or 54 s | **5.5**, failed, **5.1** | 14, 22 | 1.6, 1.2 |

The reader misses 5 ms narrowly. A profile gives it 28% of the edge's time, most of that for building and encoding the response. Two later runs that stopped after a few pages, and so mostly timed the volumes' return, had **6.8** and **5.9** ms.

**The failed run lost events.** Its reader asked for the oldest, and got number 3,497,745. I guessed that the set-up, which is about a hundred times as fast as the busiest edge, had outrun the edge's own disk. That was wrong, at least for the second failure:
a build that printed each such skip failed once in three runs, and had skipped nothing. More than ten scattered volumes of about 1,800 were missing after the restore. A reader begins after the newest gap, so those hid 97% of the hour.
The busy machine, whose set-up is slower, passed all of seven runs. Three more on the quiet one counted each node's volumes, and found that **the backups fall behind the flood**. They fetch the newest first, which scatters the gaps.

| The backups' volumes, of 1,799, when the flood ended | When the disk was lost | The reader began at |
| --- | --- | --- |
| 1,798 and 1,758 | 1,799 and 1,799 | 1, with a p99 of **6.1** ms beside it |
| 1,704 and 1,622 | The same | 8,592,735 |
| 1,774 and 1,699 | The same | 9,632,308 |

The edge is killed as the flood ends, and runs for one more second before it loses its disk. In the failed runs its backups fetched nothing in that second.
By the code, `Shelf.Retry` leaves a transfer's back-off running when its peer has started again. I have not tested whether ending it would have been enough.

## A steward machine, and failover

`bin/busiest -scenario evening -edges 200 -duration 15s -core 2,3 -threads 6` began 15 s after `bin/recovery -binary $PWD/bin/headroom -rounds 1`, on other cores but the same disk.
The judge passed each run of `recovery`, and `busiest` has no judge. Each tree used its own scenarios, so only the new code's disks were trusted, and only its `recovery` went on to power losses beside `busiest`.

| | Release | New |
| --- | --- | --- |
| % of a core, at 4,500 messages sent a second | 90.8, 86.8, 85.4 | 82.9, 84.0, 82.5 |
| MiB at most | 65, 63, 61 | 69, 65, 79 |
| A refill's p99, ms | 13.0, 12.6, 12.8 | 13.1, 13.0, 12.9 |
| A refill after the leader stops cleanly, ms | 191, 175, 202 | 132, 153, 134 |
| After it is killed | 21, 17, 17 | 18, 20, 225 |
| After it is paused | 333, 281, 364 | 317, 354, 357 |
| After a region's cut heals | 76, 25, 99 | 25, 30, 80 |
| A dead edge's quota, after its horizon | 1,263, 1,268, 1,265 | 1,224, 1,242, 1,235 |
| Ready after an edge's power loss | | 118, 86, 83 |
| After a region's | | 185, 167, 160 |
| After the fleet's | | 289, 275, 337 |

In profiles, decoding messages fell from 6.2% of the machine's time to 3.4%, which is about the whole gain. I have not traced the 225 ms.

One pair on the busy machine had five times the rejects on the new code, and I suspected the bound on a region's slack. On the quiet machine both had 10,800 to 11,000.
The simulator agrees: that scenario has 2,193 false rejects on the release and 2,201 now, with 1.3% more messages.
