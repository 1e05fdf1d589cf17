# Trying a record under load

A model tester recorded what callers sent and heard while nodes failed, on real processes, for about 50 minutes. It pushed the edges to their limits, and read the code where features meet. Seven cores were shared with two other testers, so no latency was judged.

## What was run

| Load | Faults | Size |
| --- | --- | --- |
| An earlier tester's, with every kind of call, tenants, streams, a gateway and an export. Its checker was unchanged. | Every kind that it has | 15 judged runs of about two minutes, with 60,000 to 120,000 operations each |
| Wild atomic batches, which only look for a crash | Breaks, cuts, lowered links and takeovers | 78,000 batches and 153 faults |
| A new one, with up to 47,000 operations a second at one edge. Some runs had 48 MiB of memory, disks of 24 to 60 MB, or a small `copy_size`. | The same, and disks that stall again and again | 25 runs, and with the next row 25 million operations |
| Steady sessions of three classes, with one cut for which television must give way | Takeovers, stewards' deaths, slow and full disks, and blackouts | 15 runs, with 3,000 to 20,000 sessions |
| Three edges that book all that they can after each step, with a pair, groups, class limits and `short_ttl` | Cuts and repairs of four kinds, stops, pauses, power losses and lost disks | 16 runs and 719 steps |

The new checker holds each answer to what its id was told before, and each admit to an event. It reads all events twice. It sums each link and class limit by the answers, by the events, and by the routes that the routers would have. It was not tried on a spoiled record.

## Finds

| Find | In 0.9.0 | How it was noticed |
| --- | --- | --- |
| [A flood of events crashed an edge's backups](bugs/a-flood-of-events-crashed-backups.md), and lost a quiet tenant's events | Yes | A node exited with 2 |
| [A slow stop forgot its only events](bugs/a-slow-stop-forgot-its-only-events.md) | Yes | Reading why that node had been short of room |
| Calls gave way to a detour that was counted twice. After one `link-down`, 100 of 100 calls expired where 10 viewers would have made the room. A second outage did the same. | No | A few calls got `LINK_FULL` 0.4 s after each `link-down` |
| On a full log, an `Ensure` that changes its group gets an error and renews nothing, so the id expires | Yes | Reading |

The tester fixed the first two. The last two went to the developer who was working on that code.

## What held

No link or class limit was overbooked, in the books or on the real routes. No admit or release was lost outside a lost disk's unreplicated writes, and no pair lost one for a fault of one half. No call that got `NOT_LEADER` or `OVERLOADED` was seen to have an effect. Giving way went on across takeovers and changes of leader.

The earlier checker reported waits that ended early, which an `Ensure`'s now does before its id expires, and the known wrong dates of releases after a reboot. Its two other reports were explained by a blackout and by a steward's return.

## Leads

- In one run, some of a hot edge's stranded calls got `LINK_FULL` for 2 s from the plan with the detours, and 75 expired, although all would have fitted. It did not repeat. A build with prints showed that `spentReach` only grows while releases feed a trickle of moves, but that did not explain it.
- On equal small disks, a standby that leads keeps no copies of other logs, so its log can outgrow what the edge's own node has room for. One pair stayed `unpaired` for the last 40 s of its run, even after every reservation had ended.
- On small disks, `status` often still showed backups that were behind when the load had ended.
- In the blackouts, a second one within a ttl ended sessions on a nearly empty uplink. Two fences of half the link each would explain that, but it was not checked.
- Clocks, mixed releases and restored snapshots of trusted disks were not tried.
