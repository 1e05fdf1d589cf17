# Restarts and failovers on real machines

## The problem

On 100 one-core machines `faults` had 0.27% false rejects against an aim of 0.1%, nearly all after the restart of every edge. The simulator had
0.05%, since its nodes start together and compute in no time. [cold-start.md](cold-start.md) had already taken the timers out of that path. And a killed
leader was replaced after 340 ms, though its connections end at once.

**The failover is fixed. The restart is a third better, and still misses its aim.**

| 100 machines, one run each | 791aa89 | 1f44336 | The same at real-time priority |
| --- | --- | --- | --- |
| False rejects in `faults` | 2,373 (0.32%) | 1,647 (0.22%) | 1,568 (0.21%) |
| After restarting every edge | 2,229 | 1,452 | 1,347 |
| After restarting a region | 122 | 163 | 188 |
| Errors from edges that were down; from healthy ones | 31,367; 0 | 32,071; 0 | 30,502; 0 |

An edge that is down costs no false reject, and a client calls it again only every 250 ms. So the count hides about the first 125 ms of each wait, and
a start that is merely slower would lower it. Below, the time from the start of the process stands beside the count for that reason.

## The bottleneck, as it moved

I traced every message of nine processes, each on its own core. An edge listened 56-147 ms after it began, and then waited 25-107 ms more.

1. **Opening the logs** took 40-80 ms of that, and everyone waited for the slowest of several stewards' members. I had expected handshakes. Every segment was
   synced, and a sync flushes the device even for a clean file. Every piece was copied, of the backups too, whose keeper wants only the last frame. Now only a
   log's end is synced, and segments pass through one buffer. A folder of 13 MB opens in 21-33 ms, not 48-59, with 1,900 page faults for 5,100.
2. **The survey's wait** of 50 ms for a fifth member. A refused dial shows that no answer is coming, so the second round now begins at once. Ms from the fourth
   member's start to a leader, as mean / p99 of 150 seeds (`go test ./internal/core/replica -run ColdStart -v -seeds 600`):

   | Wait for a member that refused | Starts 5 ms apart on average | 20 ms | 100 ms |
   | --- | --- | --- | --- |
   | 50 ms | 23 / 37 | 36 / 76 | 60 / 83 |
   | 10 ms | 24 / 40 | 30 / 46 | 33 / 45 |
   | None (shipped) | 22 / 32 | 24 / 72 | 25 / 79 |

   At first no wait had a p99 of 200-260. A second round moved the term under a candidate, which stood again, and the library then counted the refusals of its
   first pre-vote against the second. A refusal that brings no newer term is now ignored.
3. **The wrong leader.** Edges called on the first founder, whoever had led. They now log their leaders, and the last leader stands first. It then led again
   after only 44% of starts: a member that had joined without voting did not know who that was, and stood too. Such a member now waits 10 ms, which gives 100% when the members start within a few ms, and 85% when they are 100 ms apart.
4. **A queue behind a needless dial.** To see a wide leader I gave `benchmarks/busiest` the option `-restarts`. With 285 edges, check-ins stopped for 250 ms
   while handshakes went on. A hail waited for its dial's turn although the edge had connected meanwhile. The release had that too, and my ranking of dials behind
   callers had made it worse. The leader's own edge was starved in the same way, and now has a rank of its own.
5. **The leader's handshakes**, at 1.6 ms an edge with all their messages. Three quarters of all requests cross a steward with over 70 edges, at 100 edges and at 400.
   Copies of the first messages now go through the other four founders (`peer/relay.go`).

Ms from the start of the real edge until each of its steward's edges has checked in everywhere, as medians of 12 restarts on a quiet machine. The others begin to
listen between 20 and 80 ms, so about 110 is the least possible. The rig does not hold the other founders to one core each, which flatters the relay.

| | 99 edges: mean | Last | 285 edges: mean | Last |
| --- | --- | --- | --- | --- |
| Steps 1 to 4 | 148 | 206 | 327 | 518 |
| Through a founder, which for a fifth was the leader itself | 135 | 201 | 237 | 532 |
| Through another founder (shipped) | 154 | 161 | 258 | 281 |
| The same, with the direct dial held back 100-300 ms | 148 | 154 | 255 | 283 |

The first two rows ran alternately, and so did the last two. The worst mean of the shipped row was 505. Holding the dial back gains nothing clear, and makes an edge whose
usher is dead wait. It is one line in `dial`: set `dialPause` for a link that has sent a copy.

## Whole clusters on one machine

`benchmarks/fleet/cores.sh OUT CORES faults --edges N --duration 24s` on a quiet guest with 32 cores, alternately with 791aa89. Times are means over the edges after the restart
of all, in ms from the start of the process, from a build with two added log lines.

| | 30 edges, a core each: 791aa89 | Now | 100 edges on 32 cores: 791aa89 | Now |
| --- | --- | --- | --- | --- |
| Runs | 3 | 3 | 6 | 6 |
| False rejects | 0, 9, 77 | 3, 5, 5 | 1,530-2,137 | 1,000-1,621 |
| Listening | 99-103 | 69-80 | 207-289 | 130-145 |
| Checked in with every steward | 158-249 | 127-148 | 695-884 | 504-600 |
| Errors from edges that were down | 5,222-5,301 | 5,083-5,159 | 17,032-19,033 | 16,284-16,629 |
| Errors from healthy edges | 0 | 0 | 35-142 | 0-80 |

With 100 edges the cores and the disk are saturated. In both versions one to three edges took seconds. Wherever I looked they shared the last core, and I did not find what else ran there.

## What the 100 machines showed

The edges' logs give less than a trace, but enough to see that my rigs were too kind.

| Ms | 791aa89 | 1f44336 | At real-time priority |
| --- | --- | --- | --- |
| From the first edge that listens to the median one; to the last | 50; 247 | 52; 384 | 52; 114 |
| From a steward's fourth member listening to its leader: median, range | 113, 42-187 | 135, 69-283 | 153, 75-297 |
| From both ends listening to a connection, where a dial had been refused: median | 66 | 110 | |

- **Starts were no closer together.** The quicker opening does not show. The tunnel and the load generator share each core, and at real-time priority the spread did shrink.
- **Elections were slower than before**, and five times slower than in the scripted test. A connection there must cost several times its handshake, probably in the tunnel. The relay adds about five
  connections to each edge and 25 to each founder, just while they vote. So I suspect it of that, and of the worse restart of a region, where the leaders are idle and no detour is needed.
  The gain must then lie after the election. The relay was not run there alone, so this is inference from one run each.
- In each run one steward was elected twice. I take it that a late member could not reach another within 250 ms, and began a second round.

The next things to try there are a detour only after the direct dial has had 30 ms, and no other dial from a member until its steward has a leader.

## A killed leader

The transport now reports that a node's last connection has ended. If that node led, all its followers stand at once, and the rule for giving way picks one. It is only a hint: followers
that still hear the leader ignore the pre-votes, but keep the latest in case their own hint is a moment late.

`benchmarks/recovery`, six kills of each version on a busy machine: a refill worked after 335-366 ms before, and 26-46 now. A paused leader still takes 340-385, and so does a machine
that loses power. On the 100 machines, `stadium --outage` had no false reject after the kills in two runs, against 257 before. The hot edge's larger slack came in the same version, and may
be enough for that alone.

It has a price. In `benchmarks/busiest -edges 1000 -role heir -kill`, three alternating runs on a quiet host, the new leader's own edge went from a p99 of 2.9-3.2 ms to 3.5-4.1, and from 53-55 MiB
to 60-62. Its upkeep messages, which include relayed ones, doubled. So the relay is a suspect here too, but the new policy came in the same version, and the two were not separated.

## Weighed and not built

- **Admitting before the check-in.** It alone would take elections and wide leaders out of the path, and I now think that nothing else will meet the aim at 400 edges. Logged quota is unsafe, for the
  reason in cold-start.md: a steward may have heard of a return that no backup has. A reserve that only a new run may spend is safe if it has a lease, is given up only once both backups have synced
  that, and is spent only once both have synced the new run. Backups sync once a second and confirm nothing of it, so that needs new rules in the log, the backups, the policy and the model.
- **Cheaper handshakes.** Both sides together take 1.34 ms. P-256 in place of X25519 beside ML-KEM takes 1.22, and dropping ML-KEM 0.92-0.98. Resuming would save the signatures, about two fifths,
  but needs secrets on disk to outlast a restart, and does nothing for a new leader.
- **Serving replicas before the edge's log is replayed.** The clock and the disk's age come from that log.
- **No collection while opening.** Collections take 6 ms of 60, and one would follow at once anyway.
