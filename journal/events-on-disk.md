# An hour of events

## The problem

An edge kept its latest 100,000 events, and renewals filled those. One release followed by 100,000 renewals of another id left a reader
with `out_of_range`. The aim is every admit, change and end for an hour at the busiest edge, through a lost disk. That edge gets 1,355 requests
a second. If each is an admit with an end, an hour is 9.8 million events.

## Two ways, both built

**In the log** only raises the limits (`experiments/events/in-the-log.patch`). The events stay in memory, and each compaction restates them.

**In volumes** leaves the 100,000 as they are. Once 16,384 wait, all but the renewals are copied into a volume of up to 512 KiB, which is a file
of its own. That is long before they leave the log, so the volume needs no place in any sync that a caller waits for.

`benchmarks/edge -rates 1355 -only backlog-restored stalls` makes the hour's events as fast as it can, kills the edge, then wipes it, and reads every
event back while it times admits. The edge had one core, on a machine with a load of 50 to 70 on 32. The log's column is one run, and the volumes' is from two.

| | In the log | In volumes (kept) |
| --- | --- | --- |
| Memory, the most that was sampled | 3.2 GB | 0.6 GB |
| The edge's log folder, likewise | 1,900 MB | 540 MB, and 915 MB of volumes |
| A start after `kill -9` | 7.5 s | 3.7 and 5.6 s |
| Serving after a lost disk | 24 s | 15.5 s |
| Reading the hour | 65 s | 71 s, while the volumes came back |
| Admits meanwhile, p50 and p99 | 2.9 and 33 ms | 1.6 and 14 ms |

Pressing an hour into 45 s leaves 4.9 million tombstones, which a real hour does not. I take most of the second column's memory, log and start to be theirs.
A start reads only each volume's label: 0.1 s for 12,288 of them from a warm cache, which is three edges' at the default size.
**The 5 ms is not shown either way.** With no reader at all, the same machine gave a p99 of 7 ms and of 37 ms.

## What it costs

An event is written and sent to two backups a second time, at 98 bytes with a UUID and an owner. A reserve and its release took 11.0, 10.6 and 10.6 µs
of the core before, and 12.8, 12.4 and 13.3 after (`benchmarks/edge cost`, alternating). That is a fifth more, which matters only at the top rates.
I have not found out how it divides. Two things were weighed and not built:

- Backups could make their own volumes from the log. They would have to replay it, and now they never read it.
- An edge could stop making volumes above some rate. A burst would then lose records in silence, to make a benchmark look better.

## Why no log lists the volumes

A label says which stream of events a volume is from, and which numbers it stands for. The log already says how far each stream counts. So after a
break, a volume that reaches into the lost tail is just read no further, and one that is missing or unreadable is fetched from whoever has it. A list would
have had to be restated, shipped and kept in step with three disks. A volume is made only of synced events, since a crash gives the others' numbers again.

A flood of renewals would make a tiny volume for each 16,384. A small volume is therefore written again with the next events, in its own place.

The `wal` package was no home for them: it reads a whole log at each start, and fills its segments with zeros first.

## Limits

Volumes go oldest first beyond `copy_size` for each edge. All of a node's together take no more than they leave to its own log,
so on a small disk they give way before any reservation does. [No silent gaps](no-silent-gaps.md) has the losses that were found later, and what changed for them.
