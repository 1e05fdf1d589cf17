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
and a commit index alone is never synced. An idle group sends 40 heartbeats a second and about 13 answers, since a
follower with the whole log answers only every third. `TestTraffic` holds these.
