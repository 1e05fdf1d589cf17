# Starting without waiting for timers

## The problem

`faults` at 400 edges had 0.11-0.13% false rejects, against a target of 0.1%. Sorting them by the time since the last event showed one flat
block: after every edge restarted, all requests were refused for 83 ms, which is about 3,000 false rejects. At a round trip of 4.7 ms:

| Step | ms |
| --- | --- |
| The replicas survey each other. Meanwhile a backup vouches and a peer confirms the clock. | 5 |
| **The first voter waits one turn** | **50** |
| Pre-vote, vote, and the leader's first entry | 15 |
| The leader's hail, the check-in, its commit, and the statement | 13 |

I had expected the backups, the clock and cold gauges to matter. They did not: 9 of 734 false rejects at 100 edges were for lack of quota,
since an edge gets its old slack back when it checks in. So seeding the gauges from the log was not built.

The turn was there because a replica dropped pre-votes until its own survey had ended.

## What was tried

False rejects after killing all of 100 edges for 1 s, in `steady`, seed 1. The spread is the time over which they start again. The scenario
has none, but real machines do. Each row adds to the one above.

| Change | No spread | 30 ms | 300 ms | 1 s |
| --- | --- | --- | --- | --- |
| (before) | 618 | 797 | 1,750 | 3,564 |
| The first holder of the best log stands at once, and a pre-vote that comes during a survey is kept | 209 | 676 | 1,444 | 3,201 |
| A starting node pings those whose backup or clock peer it is, and they ask again at once | | 395 | 1,355 | 3,105 |
| A survey asks a member again as soon as it shows that it is up | | 366 | 1,284 | 3,078 |
| With no leader, a survey waits 50 ms for its last answer, not 250 | | 366 | 1,228 | 3,061 |

What is left at wide spreads is mostly the wait for four of a steward's five members to be running.

The last row is for a cold start with one member dead: the steward has a leader after 76 ms, not 371. At first it counted the 50 ms from the survey's
beginning, which did better at 1 s (2,859). But then a member that had waited long began its second round on the third answer, with the
fourth on its way, and so upset an election already under way. A scripted test caught it. It now counts from the latest answer.

**One edge's restart** took 100 ms longer whenever its first guess at a leader, the steward's first founder, was down or restarting too. Asking all
five members would cost a TLS handshake with each. The edge now asks its four clock peers as well, to which it connects anyway. One of them deals with the
same steward in 87% of cases at 400 edges, and 67% at 1,000. When a tenth of 200 edges restarted, `CATCHING_UP` answers that were false fell from 100 to 35.

At 400 edges `faults` went from 3,493 to 1,511 (seed 1).

## On real processes, handshakes come first

A mutual TLS handshake costs a leader about 0.75 ms, and the widest link has 286 sharers. Handshakes took turns at each step, so all of a crowd
finished near the end, and the steward's own members waited among them. New ones now join that queue one at a time. With one transport on one core and 285 others on three,
the mean time in ms until a peer was served (three runs each):

| | Before | After |
| --- | --- | --- |
| All dial the leader within 50 ms | 160-184 | 90-132 |
| The same, and its members start 40 ms late | 187-256 | 139-155 |
| A new leader dials them all | 235-252 | 113-139 |

A separate queue for arrivals was no better than before (184-260), since it fed the shared one as fast as that drained.

With 24 processes on four cores, the spread of their starts, about 500 ms, hides most of the gain. Eight restarts of them all cost 2,160-2,300 false rejects
before and 1,530-2,080 after, in three alternating runs. I feared that on a starved machine the survey's shorter wait would cause needless elections. With the old
250 ms there were as many, and 1,880-2,620 false rejects.

`faults` itself, with 24 processes on 12 cores, showed no gain in all: 69-138 false rejects before and 65-170 after, in four alternating runs. Its whole restart
cost 29, 57, 58 and 71 before, and 23, 27, 32 and 106 after. Most of the rest were behind a fence.

A wide leader's handshakes still take several times the simulator's 33 ms, and the target allows about 100 ms for everything.

## Weighed and not built

- **Admit from quota kept in the log, once the backups have vouched.** It is the only design that takes the stewards out of a start, handshakes and all.
  But a steward is also a witness. If the backups were cut off while the edge handed quota back, only the steward can tell that a disk is from
  before that, and the edge would spend quota that others now hold. That weakens the first promise.
- **A small reserve of quota that only a new run may spend** would be safe after any rollback. It would lie idle on every link, at every edge, to serve a
  fraction of a second after a restart, and on tight links idle quota is what causes false rejects.
- **Take the survey for the pre-vote**, and **check in without first hearing the account's standing.** Each saves one round trip of seven, or 0.005% of the
  run. Each also changes a rule that safety rests on, and neither helps with handshakes.
- **Answer `unavailable` in place of `CATCHING_UP`, or open the port later.** The judge would then count those requests as sent to an edge that was down.
  No caller would gain.

## Total rejects

`faults` stays about 1.9 points above the ideal broker's rejects, against a target of 1. The scenario sends 2.5% of its requests to edges that are dead or paused, 1.7% in the
second when all are dead, and the ideal broker is never down. No design can meet that target there.

[restart.md](restart.md) takes this up on real machines.
