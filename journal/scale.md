# Evidence for a fleet, from one machine

## The problem

The aims are stated for 400 and 1,000 edges on separate machines, and none could be had. One machine has the cores or the disk
for about 48 edges at the full rate. The results are in [performance-fleet.md](fleet-at-14e712e.md); this is how they were chosen.

| Stand-in | Shows | Cannot show |
| --- | --- | --- |
| The simulator at full rate (e738ef0) | Safety, false rejects, messages and peers at the true size | Latency, CPU |
| All the processes, at 2% of the rate (d13b216) | Starting, connections, memory, safety | The true message mix |
| 48 processes at the full rate for each (d13b216) | An edge's true latency and cost | A wide link |
| All the processes, and one link's traffic only (e4bd6fa) | The busiest leader's CPU | Its latency |

The scripts for these, `benchmarks/fleet/run.sh` and `workloads.sh`, were last in 791aa89.
The comparison with the baseline was made at e4bd6fa. The scenario generator had changed since the baseline, so both replayed folders
written by the newer one. Earlier runs on a busy machine had a p99 of 22-220 ms for the baseline's `stadium` at rate 1,000. On a quiet one it has
6.2-7.5 ms, so most of that was other jobs.

## What surprised me

- **A lower rate is not a lighter copy.** I took 2.5 reserves a second for each edge to be well within one disk. But links shrink with the rate,
  so an edge's slack is a few requests and it asks far more often. Raft sent 7 to 12 messages a request, against 0.6 to 0.8 at full size. 1,000
  processes used 25 cores for 2,500 reserves a second, and the median rose to 150 ms. I did not separate the disk's part in that from the CPU's, nor try a lower rate.
- **So Raft was left alone.** Sending entries to a bare majority, or holding them to fill a batch, would help these runs. Both delay a grant or a
  failover, for a load that a fleet with links of real size does not have. Neither was built.
- **The one-link run missed half its aim.** It was meant to load the widest link's leader as the simulator does, with 3,300 messages a second.
  The saturated disk left it at 1,390. It gives a cost of 0.21-0.24 ms a message sent, and the 400-process `steady` runs give 0.24-0.26 ms.
  The figure for full rate is that cost multiplied out. It ignores batching, which would lower it.
- **The new policy did not buy latency.** It cut the busiest node's messages on uninett2010 from 1,560 a second to 860, but Raft's messages a request only
  from 4.5 to 4.2, and p99 did not move.
- **Starting 400 processes** took 3.7-9.3 s on one machine and 12-14 s on the next. I did not find out why.

## The judge excused too much after a lost disk

The promise is that a backup has every record over 100 ms old. The judge allowed 1 s. It also excused a record of any age if any other node had a
fault between its answer and the read. In `faults`, a second disk is lost before the final read, and every edge was restarted before the first, so that
excused any record that the first wipe took.

100 ms is sound, because the record can only understate an age: a client hears after the edge answers, and a kill is noted before it is sent. The
excuse now needs a fault on the edge itself or on two others, as it has two backups, and looks back only 5 s before the crash. That 5 s is a
guess at how long backups need to catch up, and is not measured.

An end-to-end test on a starved machine could miss 100 ms through no fault of the code. So a miss of up to 1 s is a violation with its own name,
`late backup`. It fails a run, and only that one test tolerates it.

Under the new rule `faults` still passes. The oldest record lost was 29 ms old in the simulator at 400 edges, and 12 ms in one run of 12 real processes.

## At last, separate machines

No machines could be had until the last three quarters of an hour, so each run was made once and nothing was tuned on them. The figures
are in the docs. What they changed:

- **Wrong guess:** from loopback we expected the widest link's leader to need 70% of a core at 400 edges and over one at 1,000. No node
  passed 32%. The busiest sent about 1,200 messages a second at both sizes, against 3,284 and 5,603 in the simulator. Presumably a slower
  leader puts more in each entry and is asked less often; we did not confirm that.
- False rejects held as in the simulator. Latency did not, and we do not know how much of the tail is the product, the tunnel, the load
  generator or the hosts' disks. The next step is to look at which edges are worst: leaders, or slow machines.
- The rehearsal reported a link at 116%. The cluster had been founded for a 20 s stadium (274 Gbps) and the run given `--duration 8s`,
  which sizes that link at 191.5 Gbps; it held 222.5. `bench --cluster` did not compare the two topologies. It does now.

## Where the tail came from

The first fleet runs gave one number for each edge and no reason. So before running again we made the record explain itself (the edge's own
answer, sync and turn times, and the machine's busy and stolen shares), wrote `benchmarks/floor`, and chased the two halves apart. The
busiest node is in `busiest-node.md`. This is the ordinary edge.

My guesses, in order, and what became of each:

| Guess | Test | Result |
| --- | --- | --- |
| Making log segments holds up syncs. It takes 0.65% of an edge's time, in steps that each commit the file system's journal. | `floor` at 500 writes a second on journalled ext4, beside a program that made segments at 100 times an edge's rate. Three rounds, on a busy machine. | p99 2.3-5.2 ms alone, and 2.7-6.0 beside it. Filling with `sync_file_range` made a segment in two thirds to half the time, with 2.3-4.0. All within the noise, so nothing was changed. |
| Go's monitor thread, a fifth of the CPU, delays answers. | A timer slack of 1 ms for the whole process. | A fifth fewer context switches, and no clear change in latency. Dropped for a better cure: stop waking it. The clock read at each turn and the socket calls were ordinary system calls. |
| The seal is written before the answer goes out. | Yield first. | No difference in two runs. Dropped. |
| The data disk of those machines, a loop device, is slow. | The same run on it and on the root disk, on seven machines. | Fleet p99 2.85 against 2.45 ms, one run each. `floor` had 0.9-2.6 against 0.8-2.1. A small part. |
| The hosts steal the core. | The steal counter. | 0.2% at most. No. |

On those seven machines the edge itself took over 2.5 ms for 0.1-0.2% of its answers, yet its client saw about 1%. So most of the tail
was spent while neither had the request. A scheduler trace on two machines showed a thief that I had not thought of: the guest kernel's
memory monitor, `kdamond`, ran for 1 to 3.5 ms at a stretch, twice a second. That is 0.5-0.7% of the time, and so most of the 1% that a
p99 leaves. Our own stretches of over 1 ms came to 0.15-0.25%. The thread belongs to the machines' provider, so we left it running, and its
share is an inference from the trace and not from a run without it. Running at `nice -9` did not help: 2.27 and 2.69 ms, against 2.33 and 2.50.

The lesson is to measure the floor first. On a one-core guest it is 0.8 to 2.1 ms before any program is involved, and the aim is 2.5.

## Seven machines, then a hundred

Seven machines, with `steady --edges 7 --skew 1 --rate 2500 --duration 20s` at fef367f, gave a fleet p99 of 2.33, 2.45 and 2.50 ms and a worst edge of 3.2-3.5. The baseline
had 5.8 and 9.2 in one run. I had already written that the aims were met there and only unproven at size.

**That was too hopeful.** A hundred machines gave 3.4-3.9 ms, with the median edge at 3.1-3.8, although each edge had a third of the load. The leader's part of the tail was gone (36-44 ms
in the baseline, 3.0-4.6 now). What grew was the ordinary edge's: syncs over 2.5 ms went from 0.07% to 0.26%, and the generator's own p99 from 0.6 to 0.8 ms. Many
guests on a host's disk would do that, but it is a guess: `floor` was not run on the hundred, and should be the first step next time.

`faults` had 0.27% false rejects there, against 0.05% in the simulator, nearly all after the restart of every edge. `cold-start.md` has the waits involved.

The runs for 400 and 1,000 edges were packed and rehearsed, but that many machines could not be had. `benchmarks/busiest` stands in for their widest link, with no
network, and says nothing of what 400 guests do to each other. A bug of ours cost the first try at two runs: `fleet.sh` raised its count of runs in a subshell, so later
judges had the first one's time limit.

Two older results are no longer in the manual, as the code has moved on. 1,000 processes on one machine, at 2.5 reserves a second each, started in 20-24 s and
stayed right at a p99 of 326-393 ms. `stadium --edges 400` on one disk held a fleet p99 of 5 ms at `--rate 500` and not at 1,000.

## The tail had a rhythm

The answer to "why are a hundred worse than seven" was in the reports that I already had. I had read their summaries and never their p99 by the second:
2.7, 3.8, 2.7, 3.6, 2.5, 4.6, 2.5, 3.8, for the whole fleet at once. Against the wall clock, the bad seconds of six runs overlapped, the baseline's too, and
the rhythm went on unmoved through a restart of every edge. Nothing in Headroom keeps to the wall clock. So my guess of shared disks was wrong, or at most a small part.

There was one more chance at 100 machines, so I first tried cures on one, beside a program that spins in bursts. The machine was busy, and only large differences count.

| Tried | Result |
| --- | --- |
| Bursts of 3 ms at the same priority | Little harm: a waking thread takes the core. p99 1.4-1.5 ms with the data in memory. |
| A scheduler slice of 100 µs | No clear change. |
| Bursts of 15 ms at `nice -10`, twice a second | p99 14 ms, and 4.3 for `floor`. An answer needs several wake-ups, and each can wait for a tick. |
| The same, with us at `nice -15` and the short slice | 5.2 ms. I expected `nice` to be the cure. |
| Fewer wake-ups: kernel AIO with raw calls, or a sync that keeps Go's processor | 7-9 ms for all three, with a burst each second. AIO took the edge from 12% of a core to 8, not counting the kernel's thread. Dropped. |

Then on the hundred, at 1f44336. A scheduler trace of three machines showed the tunnel's process, at `nice -10`, taking 5 to 11 ms and the kernel 1 to 3 more on its behalf, at the same
point of every 2 s. Presumably it greets each of its peers, which would explain seven against a hundred. It is the provider's, so we left it alone and changed only our own priority.

| p99 in ms: the fleet; its better and worse seconds | As it is | `nice -20` | `chrt -r 1` |
| --- | --- | --- | --- |
| `floor`, pooled | 2.3 | 2.1 | 1.3 |
| Its answers over 2.5 ms in the tunnel's tenth of the cycle; in the median tenth | 904; 170 | 933; 125 | 43; 68 |
| `steady`, first run of each | 4.7; 3.5 and 6.1 | 5.2; 3.7 and 7.0 | 2.5; 2.4 and 2.5 |

- The rhythm is there without Headroom, and goes away at real-time priority. `nice` did nothing, against my rehearsal, and I do not know why. The kernel's workers, which a sync waits for, keep their own priority.
- These machines were worse than the last hundred: the baseline had 8.4-13 against 7.3-7.9. The previous release had 6.0 in `faults` on them, against 5.1, so the rise from 3.4-3.9 is not the code's.
- Headroom's p99 is about twice the floor's at either priority. The floor alone has 2.3 against an aim of 2.5, and 11 on its worst machine against 5. So no program that syncs could meet the
  worst-edge aim there, but the factor of two is ours: two processes, a socket each way, and about 13 context switches a sync.

### Why real-time priority is not the default

It would have put three of six runs under 2.5 ms, with one line in the systemd unit. One run each, on one core of a busy machine:

| Stream, reserves a second | 20,000 | 60,000 | 100,000 |
| --- | --- | --- | --- |
| p99, as shipped | 4.1 | 7.3 | 14 |
| Under `chrt -r 1` | 7.2 | 27 | 65 |

A sync needs a kernel worker, and a real-time thread never yields to one. So the edge would be at its worst in a surge, which is when it matters. An edge that steps down from real time when busy
would have both, at the price of a privilege and a control loop, to suit one provider's tunnel. It was not built.
