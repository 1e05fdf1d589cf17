# Election timers

Refills must resume within 1 s of a leader's death, without elections on a slow disk or a crowded machine. The Raft
library draws its timeouts from a source that cannot be seeded, so the timers are ours anyway.

## Turns against random waits

Time from the leader's crash to the next leader's first applied proposal, in ms: median / p99 / worst of 400 seeds. Five
members, 200 entries a second, 1 ms syncs; each message takes the stated delay and up to half as much again
(`go test ./internal/core/replica -run Failover -v -seeds 1600`).

| Wait after the last heartbeat | 1 ms one way | 5 ms | 20 ms |
| --- | --- | --- | --- |
| 350 ms and up to 200 at random | 398 / 519 / 573 | 441 / 682 / 1,007 | 680 / 1,292 / 1,492 |
| The same, giving way to a rival's pre-vote | 400 / 511 / 545 | 441 / 549 / 576 | 677 / 809 / 837 |
| 350 ms and 50 for each place in the roster, giving way (shipped) | 366 / 368 / 369 | 411 / 416 / 418 | 633 / 736 / 744 |

The losers are two lines each: in `awaitTurn`, add `jitter(4*turn)` in place of the turns, and empty `giveWay`.

Pre-votes alone do not stop split votes: two replicas that ask at the same moment grant each other's. Giving way, to
the better log or else the lower id, is what removes the tail. Turns then take off another 30 to 45 ms at the median.

With whole nodes in the simulator (`steady`, 400 edges, 50,000 reserves a second, 20 s holds, one seed), 47 stewards'
leaders were killed one after another. The time until the new leader had sent a statement to each of its edges was
375 ms at the median and 381 at worst with a 10 ms refill, and 469 and 479 with a 40 ms one.

These timers now serve a leader that falls silent. One that is killed is replaced without them: see [restart.md](restart.md).

## Wrong guesses

- **Holding vote requests until the candidate's term was saved** looked like the careful choice. With 700 ms syncs,
  every member stood during that wait, and three were candidates in term 19 with nothing committed. Requests now leave
  at once, marked with a number drawn for the run, so that a run which lost the term cannot count the last run's votes.
- **Discounting a pause from the missed wake-up.** The host's clock leaves out time for which the process did not run,
  so that a stall of the whole machine starts no election. The first version counted time up to the wake-up that it had
  asked for. A follower's wake-up is its election timeout, so every long pause still ended in an election. A late
  wake-up now counts for one heartbeat at most.

## Traffic

An entry costs four appends, four acks and one frame on each member. Appends that only announce a commit are dropped,
and a commit index alone is never synced. A follower with the whole log answers a heartbeat only every 250 ms or so.
`TestTraffic` holds these.

With heartbeats always 100 ms apart, the idle nodes of the built-in network (six nodes, three stewards) used 1.1 to 2.2%
of a core in one run and 0.7 to 1.5% in another, against a limit of 2%. So a group with little to commit halves its
pace, and says so to its followers, who then wait 650 ms instead of 350. That gave 0.6 to 1.2% in both of two runs. Each
run was 15 to 20 s on a heavily loaded machine. The cost is up to 300 ms more to replace a leader that had been nearly idle.

That did little for the busiest of 400 idle processes, which used 5 to 6%. Counting in the simulator showed why: it led
a core steward, and every edge's horizon renewal took an entry of its own, which also kept the group from being calm.
Idle edges now renew at instants that all of a steward's edges share, a tenth of the period apart, and calm is judged
by rate. Busy edges keep their random spread, so that a loaded leader gets no bursts.

| Idle node of 400, in the simulator | Messages a second, in and out | Wake-ups a second |
| --- | --- | --- |
| Median | 26, then 22 | 23, then 17 |
| 95th percentile | 105, then 82 | 59, then 49 |
| Busiest | 372, then 150 | 216, then 85 |

On 400 real idle processes the busiest then used 1.5% of a core, and the median 0.5%.

Sending appends at once to only two followers would halve an entry's messages. It was not built: it makes every refill
wait for the slower of two given disks, and on `steady` at full size Raft sends only 0.65 messages a request.
It was built later, with the two chosen by their speed: see [busiest-node.md](busiest-node.md).
