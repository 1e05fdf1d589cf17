# The leader's float

## The problem

A grant reached its edge only after a commit, so a refill took two round trips and a sync, and every other grant took a Raft entry of its own. After [thrifty appends](thrifty-appends.md), Raft was still 0.35 of the 1.3 messages a request.

All figures are from the simulator, one run each, with `--refill 10ms`: a round trip takes 4.7 ms. The policy was being changed at the same time, so compare only within a table.

## What may float

The first design let a leader grant anything that its own books allowed, up to a cap, and commit later. That includes quota whose *return* is not committed. After an election the books then charge two edges for it.
An edge that reboots must not get its old quota back, a fence may hold what is another's, and a link seems to be over its capacity, which today means that it drains.

**A grant floats only out of the pool as committed.** The books then always fit, and every return, fence and refounding keeps its meaning. I expected that to lose most of the gain, since the busiest links' pools are nearly empty. It did, until the policy knew.
These are prototypes, on `evening --edges 400 --seed 7 --duration 8s`:

| | Raft messages a request | Rebalancing | False rejects a million |
| --- | --- | --- | --- |
| No float | 0.652 | 0.694 | 6,082 |
| Uncommitted returns float too, up to 2% of a link | 0.075 | 0.707 | 5,376 |
| The same up to 1% | 0.116 | 0.705 | 5,366 |
| Only the committed pool floats, and other grants wait | 0.288 | 0.692 | 5,710 |
| The policy sees only that pool, with a commit every 15 ms | 0.168 | 0.915 | 5,695 |
| *With thrifty appends:* no float | 0.349 | 0.695 | 6,077 |
| **It deals only that pool, and counts what is coming before it recalls,** every 15 ms | 0.112 | 0.680 | 5,679 |
| The same every 30 ms | 0.076 | 0.678 | 5,890 |

`ledger/float.go` states the rules, and [the model](../verify/model/README.md#float) shows that each is needed. It holds in 50 million states with three edges. A handover needs no rule of its own: it is an election after which the edges answer at once.

## What it gains

The finished code, with each part turned off in turn, on `--edges 150 --seed 41 --duration 10s`. Nothing was tuned on that seed. Each cell is Raft's messages a request, the busiest machine's messages a second, and false rejects.

| | `backbone` | `longtail` | `kickoff` |
| --- | --- | --- | --- |
| Neither | 0.460; 2,890; 330 | 0.634; 3,794; 1,570 | 0.793; 4,304; 850 |
| Thrifty appends | 0.264; 1,806; 329 | 0.351; 2,813; 1,578 | 0.434; 2,424; 851 |
| **Those and the float** | 0.116; 1,261; 294 | 0.135; 2,087; 1,451 | 0.169; 1,812; 845 |
| [Uncommitted returns too](../experiments/float/README.md), which is unsafe as it stands | 0.100; 1,338; 264 | 0.108; 2,093; 1,431 | 0.147; 1,799; 804 |

The median refill fell from 10.7 ms to 4.7, and its p99 from 15 to 12.

With the policy's changes and fewer receipts too, 15 s of `evening` gave this:

| Edges, seed | Rebalancing, Raft, backups, upkeep | All | The busiest machine |
| --- | --- | --- | --- |
| 400, 7, before any of them | 0.639, 0.616, 0.246, 0.029 | 1.53 | 4,603 |
| 400, 7 | 0.391, 0.103, 0.220, 0.032 | **0.75** | 1,572 |
| 400, 21 | 0.309, 0.093, 0.224, 0.031 | 0.66 | 1,434 |
| 1,000, 7, before any of them | 0.555, 0.388, 0.124, 0.021 | 1.09 | 7,054 |
| 1,000, 7 | 0.325, 0.060, 0.111, 0.022 | 0.52 | 2,944 |
| 1,000, 21, while commits were still paced | 0.287, 0.062, 0.111, 0.023 | 0.48 | **4,019** |

The aims were 0.7, 0.6 and 3,500. Of the 4,019, Raft is 584 and statements are 3,359, so the rest must come from moving or splitting links, which that run did not do.

## A wrong turn: pacing

A fifth of the grants still hurried an entry: 4,148 of 57,766 were held behind another operation, 3,338 needed an uncommitted return, 1,682 were over the edge's cap, and 1,021 had used half of the link's.
I kept such entries 10 ms apart, which took Raft from 0.134 to 0.109. But six seeds of `bursts` then had 62 false rejects, against 41 unpaced and 40 with no float, and saved no message.

The cause was a renewal that rides on a request for quota. Its answer now states the old horizon, and a later statement the new one. Unpaced, that gave 0.101 where pacing gave 0.107, and a refill's p99 of 11.5 ms against 18.4.
A transfer that nothing waits for now waits 60 ms rather than 20, which took 0.151 to 0.138. An edge's cap is at least 50 Mbps; that was not measured by itself.

## What it costs

| | Without | With |
| --- | --- | --- |
| Surges: false rejects in six fresh seeds of `bursts --edges 60` | 41 | 34 |
| Kills, pauses and a cut-off edge: false rejects in `faults --edges 24 --seed 42` | 570 | 594 |
| Its longest refill, ms | 362 | 431 |
| `evening --edges 150 --outage`, seeds 24 to 26: false rejects | 4,081; 1,951; 2,142 | 3,823; 1,940; 2,113 |
| Those that one retry did not cure | 117; 26; 21 | **365**; 31; 26 |

- An edge that goes dark within seconds of the leader freezes up to 0.5% of each of its links, and all such edges together 2%, until they report or their horizons pass. That is within the 5% of promise 5.
  A dark region that had the leader leaves the others 89% to 90% of a link, where the aim is 85%. An edge that the leader had already found silent freezes nothing more. A link with 2% withheld floats nothing.
- I blamed the 365 on what is withheld, but halving the cap changed nothing (308 and 311, on an earlier build). Nor is it mainly `retry_after`. In 20 s of that seed, four, six and eight trips left 302, 250 and 283 uncured, and f3e7481d left 645.
- `retry_after` is four measured trips, and those no longer include a commit. Without faults, three retries fail in `evening --edges 400 --seed 7`, and none with six trips. That is not shipped, since it makes the wait after a slow spell too long.

## Found on the way

- **A fence's end must not end the wait.** A restored reservation may rest on a lost grant. So the account stays unreported until its use fits. A script then showed the edge unable to renew on a full link, while what it lacked was withheld for it. It now gets the part that is withheld for nobody else.
- **The edge's term is in the boot mark,** or a resumed process takes a deposed leader's late grant.
- **A floated grant is numbered as the last commit before it.** With its own number, an ordinary election would void the ledger. With none, an edge that has had only such a grant could not show that the disks were put back. This is argued and tested, and not modelled.
- **Random faults seldom hit the few milliseconds.** Chaos now stops a leader just as it sends such an entry, and the run with tiny limits widens the caps to a third and a fifth. 1,500 seeds with those caps passed.
