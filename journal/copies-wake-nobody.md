# Copies that wake nobody

## The problem

Release 0.8.0 sends every frame to two backups at once, so that a lost disk loses only one trip's worth of answers. Each backup woke for it, stepped its node and synced. A trace of one edge on one core, among three that
back each other up at 250 reserves a second, showed 25 context switches, 17 calls of `epoll` and 3.9 syncs for each of a client's 390 messages a second. Its own work needs about 7, 3 and 2. So two thirds of an edge's wake-ups were for other edges.

A copy needs no haste at the backup. It is safe from the edge's lost disk as soon as it is in the backup's kernel, and it has 10 ms more to reach the backup's disk.

## The options

| Option | Verdict |
| --- | --- |
| Read the one connection late (`SO_RCVLOWAT`) | It would delay Raft, grants and the clock's pings, which share it. |
| The same, with TCP's urgent byte on the messages that must not wait | Not built. A proxy may drop that byte, which would break TLS. |
| Datagrams, with batches over TCP behind them | Built: [`experiments/lanes`](../experiments/lanes). The figures are below. |
| **A lane:** a second TLS connection to the same port, for shipments and receipts | Chosen. |

The edge writes to a lane from the step that has saved the frame, with no goroutine between. A write never waits: what the kernel has no room for goes to a spool, and later shipments queue as before.
The backup **hushes** a busy lane with `SO_RCVLOWAT`, so that the kernel wakes nobody below 16 KiB. It **sweeps** its lanes at the end of each step that starts a sync, and the copies share that sync. A kernel timer sweeps after 5 ms without one.
A lane that has been silent for 25 ms wakes the backup again, so an idle node has no timer running.

Taking the socket out of our own `epoll` set would not have been enough. Go's poller has every socket too, and wakes for one that nobody is reading.

## Lanes against datagrams

This is the transport alone, with no node, between two network namespaces. One edge ships 390 frames of 100 bytes a second, and the backup syncs as often for itself. The program's own timers are taken off. It is one run, on a busy machine.

| For each frame | One connection, as in 0.8.0 | Lane | Datagrams |
| --- | --- | --- | --- |
| The edge's CPU, µs | 46 | 38 | 29 |
| The backup's CPU, µs | 49 | 36 | 20 |
| The backup's wake-ups | 0.90 | 0.13 | 0.17 |

Datagrams save about 50 µs of the 450 that a message costs an edge, with two backups, and mostly by having no acknowledgements. That version has no real key, does not find the path's MTU, and cannot tell that a network drops UDP.
With those it would be a second transport, and a network that passes only TCP would still need the lane. I kept one.

The same program looks 40 times a second at how old the oldest frame is that the backup's kernel lacks. That is the tail if this were the only backup. The backup has no requests of its own, which is the lane's worst case. Each cell is one run's p99 and its most, in ms, of 1,000 looks or so, and of 200 in the first row.

| Delay; loss; frames a second | One connection | Lane, at first | Lane, with the short timeout | Datagrams |
| --- | --- | --- | --- | --- |
| 2 ms; none; 2,000 | 2.8, 3.0 | 2.8, 3.0 | | 2.6, 2.7 |
| 2 ms; 1%; 390 | 8, 19 | 9, 17 | | 5, 17 |
| 2 ms; 1%; 2,000 | 7, 12 | 7, 10 | | 71, 84 |
| None; 1%; 390 | 2, 182; 94, 197; 51, 202 | 75, 196; 56, 195; 7, 220 | | 0, 6 |
| None; 1%; 2,000 | 175, 200; 178, 211; 156, 597 | 316, 630; 211, 612; 158, 210 | **0.7, 19; 0.6, 22** | 0, 1 |

I expected the worst with delay, and it came without. One lost packet is mended by the next. But one in a hundred of those that are resent is lost again, and on a short line the window is too small to show it. The stream then stands for the
least timeout, 200 ms. 0.8.0 has that too, and a lane, with a quarter of the acknowledgements, had it up to twice as often. That floor allows for delayed acknowledgements, and a lane's come with each sweep. So it sets `TCP_RTO_MIN_US` to 10 ms, which takes Linux 6.15.
An older kernel keeps the longer stalls. Both backups' lanes must stand at once for an answer to be lost. All of this is with BBR: the machine did not allow another congestion control in a namespace.

## What a lost disk really loses

[`experiments/lanes/lost`](../experiments/lanes/lost) runs a real cluster across a line of 2 ms. It kills an edge and its line in the same instant, at 2,000 reserves a second, and starts it on an empty disk. Each cell is eight trials.

| The backups | Admits lost: 0.8.0 | With lanes |
| --- | --- | --- |
| Running | None | None |
| Running, with 1% loss | None | None |
| Paused from 200 ms before, until the edge is back | None | None |
| Killed in the same instant | 0 to 4, the oldest by 2.0 ms | 0 to 17, the oldest by 4.8 ms |

The last row is the price. A backup's process that crashes loses what it had not swept up, which is 5 ms at most. The edge sends that again, so it matters only if the edge's disk and both backups go together.

That makes a released promise weaker. 0.8.0 promised one trip, and excepted only what a backup that lost power was syncing. A crash is now an exception too, and no lane can avoid that, since a process's sockets die with it.

A model tester added more faults, at 1,000 reserves a second on a busy machine. The line has no delay unless a row says so. Each strikes both backups.

| The backups | Trials | The oldest lost admit: 0.8.0 | With lanes |
| --- | --- | --- | --- |
| Lost power in the same instant, each on ext4 in a file in memory | 21 | 2.1 ms | 3.1 ms |
| Hung for the last 3 s, so that their sockets filled | 2 | 2.7 s | 2.3 s |
| Running or paused, across a line of 20 ms with 15 ms of jitter | 5 each | None | None |
| Stopped cleanly in the same instant | 1 | None | None |
| Restarted, resumed, cut off or out of disk space shortly before | 1 each | 0.2 ms | None |
| The busiest connections reset, or silently dropped | 2 each | None | None |
| Paused for 29 s after the loss | 1 | Not run | None |
| Each refilled with over 100,000 reservations, at 6,000 reserves a second | 2 | Not run | None |

A file in memory syncs at once, so a real disk adds its own one or two syncs to the first row. Nothing was lost after certificates were renewed or revoked, the CA was replaced, or the backups were retired. `fault cut` and `fault slow` lost what they should.
The simulator has no lanes, but it loses, repeats and reorders every message. With [a patch](../experiments/lanes/simulated.patch) that has shipments read late and out of step with the rest, 300 seeds of chaos passed. It was not kept, since it changes every seed's story.

## What keeps the promises

- **What is in the kernel counts.** A backup reads all of its lanes before it takes a `Seal`, a `Fetch` or a `Discard`, and when it stops. Linux keeps unread data after a reset. But the transport closed a connection when a write failed, and a paused backup's first receipt to a dead edge
  would have thrown the rest away. So could the reapers of idle and stalled connections, when a paused backup went on. Neither now touches a lane at the backup's end.
- **A sweep is part of a step, so it may not wait, or read without end.** At first it could do both. TLS writes an alert when it reads a damaged record, and that write waited for an edge that read nothing. So the backup's end has a spool too.
  And one edge's `Seal` had every lane read to its end, with another edge's refill in it. Now only the asker's is.
- **macOS gives a plain read nothing below `SO_RCVLOWAT`,** even on a socket that may not block, so a sweep there passes `MSG_DONTWAIT`. That was found in its kernel's source, and has not been run on a Mac.
- **Nothing that is awaited waits.** A shipment that asks for a receipt, ends a log or carries evidence of a steward's commit is followed by one byte on the main connection, which ends the hush. Raft never uses a lane.
- **A lane is only an economy.** Shipments take the main connection until one is made, at feature version 7, and where only the backup can dial. My first design queued them for the lane, which would have lost that last case, and added a handshake to each start.
- **A receipt goes back the way that the last shipment came,** so that a clone still hears that it is superseded.
- **An edge leaves its lane when the backup connects anew,** or it would ship to a dead process until the lane timed out.

## What each change gains

These are counts for a client's message, at an edge on one core, among three that back each other up at 250 reserves a second each, on trusted disks. They come from `perf` and the scheduler's statistics on a busy machine, so the CPU moves by a tenth from run to run.

| | Context switches | Syncs | `epoll` | Packets | CPU, µs |
| --- | --- | --- | --- | --- | --- |
| As 0.8.0 does it | 25.3 | 3.9 | 17.1 | 3.6 | 651, 690 |
| Lanes alone, each log still syncing its own file | 21.1 | 3.3 | 9.3 | 4.1 | 519, 567 |
| With [routine steps](routine-steps.md) and [one journal](one-journal.md) | 11.2 | 2.1 | 5.6 | 3.9 | 443, 459 |
| And with no look at the disk's free space for each piece of evidence | 10.3 | 2.2 | 6.0 | 4.1 | 492 |
| The same, if evidence waited for a sweep | 10.1 | 2.2 | 5.5 | 4.0 | 463 |
| A message with nothing else going on, in a trace | 7 | 2 | 4 | 3 | |

Packets did not fall. Acknowledgements that rode on other traffic now go alone, at 0.8 a message, and the bytes that end a hush are 0.2. I did not delay acknowledgements further, since too few of them had just been seen to lengthen a tail.
The short timeout has a price too. The backup may delay an acknowledgement for 40 ms, so at 50 reserves a second an edge, three edges sent 95 to 116 sound packets again in a run of about 19,000. Setting the same timeout at the backup shortens that delay, and left 0 to 6.
But more acknowledgements then went alone, and the packets rose by 4 to 8% in all, and by 2 to 4% at 250 a second. It was undone.
Sweeping at most once a millisecond takes the timer's calls from 1.13 to 0.92 a message. I had guessed that prompt evidence cost a tenth of the syncs. It costs next to nothing, so it stays prompt.

On a quiet machine with one disk, by turns, with lanes, routine steps and the journal together. The machine's host was busy in the first round.

| | 0.8.0 | Now |
| --- | --- | --- |
| Stadium: p99, ms | 17.7, 4.9, 5.8 | 9.3, 3.3, 4.6 |
| Stadium: the median edge's part of a core, % | 32, 31, 32 | 23, 19, 22 |
| Three one-core edges at 6,000 a second each: p99, ms | 11.2, 6.2, 6.1 | 5.9, 4.5, 5.5 |
| At 250 a second each: p99, ms | 5.0, 2.5, 2.8 | 3.9, 2.1, 2.7 |

## What stands in the way

**The second sync.** At 250 a second, in another three rounds, the bare server's p50 and p99 were 0.52 to 0.60 and 0.90 to 0.99 ms. Ours were 1.08 to 1.15 and 2.05 to 2.35, which is 2.2 to 2.6 times its p99 where the aim is 1.6. A slow answer is one that came just after a commit began,
and so waits for two commits. That is four syncs here and two there. No saving of CPU closes that.

**The rest of the CPU is flat.** The syncs' thread has 25%, sweeping 10%, shipping 8%, Go's scheduler 7%, and the boot mark, the monitor thread and the clocks 2% each. Half of shipping and sweeping is the kernel's TCP, and a quarter is the codec's reflection.
An edge with one request a second still has about 300 context switches a second, a good third of them the monitor thread's. Checking the folder's stamp twice a second makes most of the calls that wake it.
With no requests at all it has about 60, against 97 before lanes and routine steps.
