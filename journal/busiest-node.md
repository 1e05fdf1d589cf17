# The busiest node

## The problem

On separate one-core machines the worst edge had a p99 of 38-140 ms at 400 edges and 11 s at 1,000, and up to 111 MiB. Nobody
knew why. One machine could not show it: 400 processes at full rate need 44 cores, and more syncs than one disk has.

## The rig

`benchmarks/busiest` runs **one** real edge, on one core and a real disk, with its load generator on that core. The other nodes are the
shipped state machine in one process, in real time, 1.5 ms apart, each with its own certificate and TLS connection to the real edge.
It does not have the tunnel that those machines ran, nor their slower processors, and its dead peers refuse connections rather than vanish.

It misled me three times:

- At 1,000 edges the crowd fell 2.5 s behind and held elections of its own. It now never collects garbage, and leaves out requests that
  cross no link of the real edge's.
- The real edge kept looking idle. It had handed its steward over: placing its standing reservations made it "hot" for a second, or it
  was slow in the first storm of handshakes. The rig now lets no other node take that steward. The product changed too: a node must be
  hot for three seconds, since every new leader costs a handshake with each sharer.
- Rejects in the first second varied from 170 to 12,000, and were more often high with the new code. I never found out why. My guess is
  a toll left over from placing. The simulator, which has a judge, shows no such difference at 1,000 edges (47,313 rejects in the
  release and 46,428 after, one false in each), so the rig's counts of rejects are not to be quoted.

Unless marked, the figures below are single runs of 15 s on a busy machine. Counts repeat well; a p99 varied by half between runs.

## The bottleneck, as it moved

I expected long turns under the node's lock: scans over sharers, snapshots, views. The steward's own work was 9% of the profile at
1,000 edges, and its usual worst turn about 1 ms. The cost was in the **number** of packets, syncs and wake-ups.

1. **Raft.** The leader at 400 edges sent 2,100-2,800 Raft messages a second, as every grant and return took an entry to four followers.
   - Entries now go at once only to the two quickest followers. The others get theirs with the heartbeat, or as soon as a prompt one is
     twice as late as usual. An earlier entry here declined this, since a refill would wait for the slower of two given disks. Choosing
     them by their measured trips, with that fallback, answers it.
   - A return waits up to 50 ms for company, as nobody waits for it. Past a burst, entries leave 5 ms apart.
   - Together: 440 messages a second on the leader, and 0.82 to 0.30 a request over the fleet.
2. **Go's monitor thread**, a fifth of the CPU. Any ordinary system call wakes it, and it then looks in every 20 µs. Sockets and the
   node's clock now use raw calls. In one pair of runs the clock alone took a leader from 9,400 context switches a second to 4,900;
   later runs ranged from 4,000 to 7,800.
3. **Bursts.** A sweep sends 180 statements at once, and a new leader shakes 680 hands at about 1 ms each. Go reads the network only when
   nothing can run, so clients went unheard. That work now takes turns, with a look at the network between (`socket.Turns`).
4. **The kernel's scheduler**, which then left a finished sync and the client waiting for the burst's slice. Yielding the core at each look
   took an heir's p99 at 1,000 edges from 4.4 and 3.6 ms to 3.0 and 2.3, in alternating runs on tmpfs.
5. **The collector**, which marked for 23 ms in one trace at 1,000 edges. A new leader and its edges dial each other at once, which left 1,066
   connections for 684 peers, each with a goroutine: 10 MiB of stacks. One of each pair is now closed, and one goroutine reads them all
   through epoll. Stacks are 0.7 MiB. A collection still spans 9-22 ms, every 3-4 s.
6. **Peak memory**, 73-100 MiB, came in the first second. Handshakes queued step by step, so all were half done at once. A new one now
   starts only behind those under way, and the collector no longer takes one second's garbage for a busy edge.

Found by reading: followers say nothing to each other, so their connections were closed as idle. An election then needed new
handshakes, just as the dead leader's edges were calling on the same nodes. Those connections are now kept.

## The result

`go run ./benchmarks/busiest -edges N -duration 18s -core C [-role heir [-kill]]`, on a quiet 32-core AMD EPYC virtual machine with ext4 and
real syncs. The release (7ac18fb) and aa1203c ran alternately, three times each; figures are ranges, and latency is in ms. The real edge and
its load generator share one core, and it serves 90-235 reserves a second. A 400-edge and a 1,000-edge run went at once, on separate cores and one disk.
In a **failover**, the leader and a tenth of the fleet die at 6 s and return at 12 s, and the real edge takes over. The records are not judged.

| The real edge | Code | p99 | Slowest | % of a core | Most MiB | Connections | Messages sent a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Leads the widest link, 400 edges | release | 2.7-3.3 | 7-10 | 40-42 | 49 | 294-308 | 2,390-2,750 |
| | now | **1.9-2.0** | 4-11 | 27-28 | 45-49 | 293 | 950-1,050 |
| Failover, 400 | release | 2.7, 99, 240 | 15-408 | 29-31 | 47-51 | 317-384 | 1,480-1,810 |
| | now | **1.8-2.2** | 4-10 | 21-23 | 41-48 | 295-296 | 740-750 |
| Leads the widest link, 1,000 | release | 6.9-12 | 14-31 | 65-78 | 69-72 | 692-716 | 4,820-7,190 |
| | now | **3.2-4.1** | 7-9 | 47-50 | 58-59 | 684 | 2,500-2,670 |
| Failover, 1,000 | release | 31, 33, 684 | 169-811 | 49-59 | 77-115 | 755-1,105 | 2,420-3,680 |
| | now | **2.9-3.1** | 7-16 | 36 | 58 | 689-690 | 1,360-1,410 |
| Follows that steward, 400 | release | 1.3-1.6 | 4-5 | 19-22 | 34 | 31-32 | 560-620 |
| | now | 1.1-1.7 | 2-35 | 13-15 | 33 | 31 | 280-290 |

In five of six failovers the release stalled for 170-810 ms, as the worst edges did on separate machines. That makes the handshakes a likely cause there, but
none of this has run on separate machines. The figures for "now" include the other work on the edge since the release.

## What it costs

False rejects in the simulator, release against the Raft changes alone:

| Workload | Release | After |
| --- | --- | --- |
| `steady` and `stadium`, 400 edges | 0 and 0 | 0 and 0 (`steady` with a few later commits) |
| `faults`, 400 | 3,253 | 3,215 |
| uninett2010, five seeds | 152-164 | 145-161 |
| `release`, 100, two seeds | 23, 15 | 18, 20 |
| `bursts`, 100, two seeds | 17, 11 | 16, 21 |

Pacing does cost some in `bursts` at 400 edges, out of 1.5 million requests. Two seeds:

| Entries | False rejects | Raft messages a request |
| --- | --- | --- |
| Not paced | 20, 14 | 0.212 |
| 3 ms apart after 3 | 27, 17 | 0.204 |
| 5 ms apart after 3 (the first choice) | 26, 31 | 0.194 |
| 5 ms apart after 50 (shipped) | 26, 20 | 0.205 |

Pacing stays because it caps the one leader that is always busy at 200 entries a second, whatever the fleet's size. The losers are the
two constants in `steward/leader.go`; for the old Raft traffic, return early from `choosePrompt`.

A new leader must bring one lagging follower up to date, which can take another round trip. From a crash to the next commit, medians of 200
seeds: 366 ms both ways at 1 ms one way, 410 before and 421 after at 5 ms, and 634 both ways at 20 ms.

## A stopwatch that ran fast

A replica's host leaves pauses out of its clock, so that they start no election. It dated entries by that clock, and the steward read the
date as the node's. So a replica that had been paused for 5 s in all, and then led, had a stopwatch 5 s fast, and only the wall clock guarded a
reclaim. This was in the release. It turned up in reviewing another fix to the same lines; random faults had not found it, and now check for it.

## Not built

- A cheaper key exchange. Dropping ML-KEM is not as safe, and resuming sessions does nothing for a new leader's first contact.
- Clearing the parsed certificates that crypto/tls keeps, about 2 MiB at 700 peers. Its documentation forbids changing them.
- One goroutine for all writes. Growing the writers' stacks is 4% of a leader's CPU, but one stalled peer would hold up the rest.
- Any change to placement. The widest steward already holds one link, and its leader no other replica.

## What should break first at 10,000 edges

This is inferred from the two sizes above. All of it is the leader of the widest link, which has 5,170 sharers there.

1. **Memory** grows by about 35 KiB a sharer, garbage included. It passes 64 MiB at about 850 sharers, and would reach 220 MiB.
2. **Failover.** A handshake takes about 1 ms of the core, so past 1,000 sharers the last wait over a second and answer `CUT_OFF` once
   their slack is gone. At 5,170 that is 5 s. The leader's own clients are still served.
3. **CPU.** Raft is now constant, but rebalancing grows with the link's traffic: 450 messages a second at 400 edges and 2,000 at 1,000, at
   about 0.13 ms each with its report. The core is full at about 2,000 sharers, and 5,170 would need two.

The cure for all three is to split a link's capacity among several stewards, each with some of the sharers. It is not built.
