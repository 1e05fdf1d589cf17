# A short horizon

## The problem

A cabinet that went dark froze all of its quota for `max_ttl + lease`, which is four hours where some callers book whole films. Most of that was slack, or the room of sessions that had ended in 90 s.
A model tester saw one freeze 2.3 Gbps of an 8 Gbps span, while its neighbour refused 120 of 300 requests at 67% reserved.

A steward can free only what the silent edge has given up beforehand, since it cannot tell a dead edge from one that is cut off. `short_ttl` has the edge give that up. [The model](models-for-deciding-alone.md) came first.

## The design

[The architecture](../docs/internals/protocols.md#two-deadlines) has the three rules. These are the choices that the model left open.

**The edge alone sets its allowance.** A raise takes nothing from the pool, so the steward has nothing to decide, and the policy does not know of allowances. Two running totals, raised and lowered, make loss and reordering harmless as they do for quota.
Both start at zero, which stands for a whole allowance. So a new account, an older ledger and a network without `short_ttl` need no special case, and encode no more bytes.

**A reservation is sorted when it changes, and not as time passes.** In the model long use falls as the short horizon moves. That would need a second order of expiry in the book. Instead an entry has one bit, which is set if it outlasts the short horizon of any of its stewards.
The sums for those entries are the table that a break already keeps for a part of the reservations, so groups and class limits needed no new logic. The price is that a film counts as long in its last minutes too.
The bits are not logged. Each new short horizon, as after a start, a refounding or an `apply`, sorts the whole book again in slices. Until that is done, all use counts as long.
The bit goes by when stopwatches will have counted the ttl, and not by the stated expiry. Otherwise a leap of the clocks would make a film look short.

**What is left stays in the account.** The proposal made it a fence that its own incarnation could take back. But a check-in already keeps an account for the same incarnation and fences it for any other, so the short deadline only lowers the account and ends its epoch.

**Withdrawing `short_ttl` moves the short deadline up to the long one.** Nothing is then long, and no message can come too late. The price is that setting it again takes up to `max_ttl`, as no deadline is brought forward.

**Past its short horizon, an edge declares only its use to a refounded steward.** The model allowed the allowance, but the edge already did this past its other horizon.

**A silent edge's detour needed no code.** It follows the books of the old links, and so shrinks when they do.

## The margin

An allowance must lie above the long use, or a long request is rejected although the edge has the quota. But all of that margin stays frozen if the edge goes dark, and others should get 95% of what its long reservations leave.
The built-in scenarios are the worst case: every reservation is long, and is held for only about a minute. These runs had 24 edges and seed 11. Each cell has the false rejects on links that are not thin, and the rise in all messages.

| The margin | `kickoff` | `backbone` | `longtail` | `rings` |
| --- | --- | --- | --- | --- |
| No `short_ttl` | 0 | 0 | 0 | 0 |
| Six requests and two seconds of admits, up to 3% of what is left, and raised at half | 42, 16% | 6, 13% | 30, 15% | 8, 13% |
| Always that 3% | 58, 5.8% | 19, 5.0% | 48, 5.8% | 22, 7.1% |
| The same, and 20% on a link that the edge has to itself | 2, 3.1% | 1, 2.3% | 13, 3.0% | 6, 3.1% |
| The same, and at least three of the largest requests | 0, 3.4% | 1, 2.5% | 1, 2.7% | 2, 3.5% |
| 10% in place of 3%, which misses the 95% | 0, 0.0% | 0, 0.3% | 0, 0.7% | 0, 0.6% |

So the cost comes from the 95%, and from little else. Most of it was on an edge's own links, where a margin stands in nobody's way but its next incarnation's.

The margin that we kept follows demand, so that a dark region's edges do not each keep 3% of a link. It is the largest of these, up to 3% of what the edge's long use leaves:

- an equal share of 3% of the link among its edges;
- two requests of 25 Mbps, without which an idle edge's first film was rejected;
- four of its largest requests, and all that it has admitted for long in the last 10 s.

It is raised when a third of it is left, and lowered within a second when it is a percent of the link too large. Three things go beyond the 3%, and last two seconds: four recent requests, a sixteenth of a second's admits, and whatever has just been refused.
Without the second, the hot edge of `stadium` had 29 false rejects, since it takes nearly all of its link and so leaves little.

## What it costs

These are `headroom sim --scenario NAME --edges 150 --duration 15s --seed 12`, without and with `--short-ttl 2m`, at 4e45ddc5. The margin was tuned on another seed and on other sizes. A patched simulator counted the syncs.

| Scenario | False rejects | On links that are not thin | All messages | Those for quota and Raft | Syncs of edges' logs | Syncs of stewards' logs |
| --- | --- | --- | --- | --- | --- | --- |
| `evening` | 1,790 to 1,744 | 0 to 0 | +1.9% | +7% | 0.0% | +9% |
| `kickoff` | 1,593 to 1,623 | 0 to 0 | **+3.4%** | +10% | 0.0% | +13% |
| `backbone` | 1,062 to 1,045 | 0 to 2 | **+3.3%** | +14% | 0.0% | +17% |
| `rings` | 512 to **533** | 0 to 3 | **+3.6%** | +14% | 0.0% | +17% |
| `longtail` | 1,003 to 1,009 | 0 to 0 | **+3.0%** | +13% | 0.0% | +16% |
| `calls` | 478 to 480 | 2 to 1 | +2.1% | +9% | 0.0% | +11% |

The aim was under 3%, which the edges' syncs and the sum of the false rejects meet. Messages miss it in four scenarios, and the stewards' syncs in all. Each raise is a Raft entry, and the band between a raise and a lowering can be no wider than the 95% allows.
The last row of the first table is the measurement that shows it. In `sizes`, whose requests reach 1 Gbps, a nearly final margin had 12 false rejects in place of 6.

An edge whose films stay while it admits 100 short reservations a second sent 12,461 messages in 30 s in place of 12,429, and synced 5,792 frames in place of 5,777.
`BenchmarkReserve`, in which every reservation is long, took 15% to 24% longer for a reserve and its release: about 6.0 µs in place of 5.1, and 8.1 in place of 6.7 with groups. Those are two runs on a busy machine.
Without `short_ttl` a decision pays for a few checks of a nil pointer, and nothing more is sent or written.

## What chaos says

A third of the seeds draw `short_ttl`, and change or withdraw it among their other faults. The checker counts what a short deadline frees as a charge of its own, and what an edge could still make long as slack that outlasts it.
So it fails an edge that merely could overbook. Some seeds end with a dark edge or a lost disk, whose room must be had in time. Of 900 such seeds from 20000, and 700 from 60000 on a later build, none failed. They had 906 short deadlines, and 292 of those endings.

## What it gains

The audit's `dark-cabinets` has nine real edges under load, with `short_ttl: 6s`, `lease: 4s` and `max_ttl: 2m`. One edge has 12% of a link in films and 35% in sessions, and a neighbour keeps asking. These are two runs on a busy machine, judged from the clients' record.

| The edge | Others had this much of what its films left | After |
| --- | --- | --- |
| Loses power, and comes back cut off | 96.6%, judged in the second run only | 11.1 s |
| Is cut off | 96.6% and 96.6% | 11.4 s and 11.6 s |
| Loses its disk | All that is left if the films count twice, and 12% more | 11.6 s and 11.8 s |

Nothing was overbooked, and the films were renewed when the edge came back to a full link.

**The scenario `faults` as it stands gains nothing,** since it is over within a minute. So we wrote it out with 24 edges, 600 requests a second and holds of 20 s, kept its faults, and ran it for 150 s with `lease: 8s` and `short_ttl: 9s`.

| Reservations | False rejects without | With | On links that are not thin |
| --- | --- | --- | --- |
| All are long | 5,220 | 4,547 | 3,840 to 2,424 |
| Four in five renew a ttl of 9 s | 6,182 | 2,699 | 3,887 to 803 |

With `lease: 3s` and `short_ttl: 3s`, in the usual minute, it did harm: 566 false rejects became 731, and 5,436 lapsed sessions 5,725. That lease is shorter than the scenario's cuts, which is the price that the manual warns of.

## Wrong guesses

**"A change of an allowance is a promise."** A statement carries the number of the edge's last promise, by which the edge later shows that a ledger has gone back. One operation both raised and lowered, and was numbered so. But no statement waits for a lowering to be committed.
So an edge held a number that a leader's crash then lost, and it voided a sound steward. Chaos found that in its first 80 seeds. A raise and a lowering are now two operations, like a grant and a return.

**"An ended epoch leaves the edge nothing."** That held while only the last deadline ended one. The audit's first run found a film that was refused its renewal in the round trip after a cut had healed. An edge that could hear but not send would have refused all of them.
If a standing shows only that the short deadline has passed, the edge now goes on as if it had not heard, until its check-in is answered. The steward holds all that it can spend either way. The model has that rule as `REJOINS`.

**"A move can wait a round trip for its allowance."** We ran the edge's own tests with `short_ttl` forced on, and eight of the 367 that ran in the time failed. Six take a first rejection as final, or retry with no time passing. In one, a long reservation for which others had given way was overtaken by a short one, which took the room.
A pass of the mover now moves nothing behind a reservation whose allowance is on its way. In the last, a log passed its 10 MiB part of a larger disk by 301 bytes. That had [nothing to do with `short_ttl`](#a-second-reading).

**"Ask only when the allowance is below the quota."** A quarter of the raises came while it was not. Letting those wait for the next ask for quota saved 0.0% to 0.3% of the messages, and needed one more total, so we took it out.

**"Remember a large request for longer."** With 20 s, two films of a fifth of a link left a margin of two more, and a dark edge's detour did not shrink at all.

## A second reading

A model tester tried to break this, and overbooked nothing. It found these.

**Steady films were rejected at every first try.** A margin was at most 3% of what the edge's long use leaves, two seconds after a request. Once an edge's films took 60% of a 2 Gbps link, that was less than one film of 25 Mbps.
So of 16 films that came 4 s apart, all 16 were rejected, on a link that is not thin and with the quota in hand. Without `short_ttl` none was. The scenarios hid it, since their edges have long requests many times a second.
That broke promise 5, which outranks the aim of 95% for a dark edge's room. A margin now has room for the largest long request of the last five minutes, up to 3% of the capacity, or 20% of a link that the edge has to itself.
The price is that others can miss that 95% by about one film, where fewer than 25 more would fit. Room for two films would also admit a pair that comes within one refill, and would double that price.
At first that room had a third on top as leeway, and was not cut when its link was lowered. Chaos then found a fence that kept 4.8% of a link beside its films.

**An edge that had heard of its short deadline was worse off than one that had not.** It stopped renewing its films in two cases. A crash lost the account, since the boot mark took it for one that had never checked in.
And if its check-in was taken but not answered, a second short deadline looked like the end of everything. Both now follow the one rule that it goes on as if it had not heard.
The model had no step for that hearing, and its long horizon was too near for any renewal after a short deadline. With both added it holds, with two stewards too. Taking the new short horizon early, or moving quota meanwhile, overbooks.

**A cut-off edge threw its allowance away.** It lowered it within a second of each film's end, whether or not its steward could hear, and could not raise it again. So in a cut it refused the next film, in room that stayed held for it.
Quota has always been returned only just after a word from the steward, and a large lowering now waits for one too. A silent steward gets none. A film that ends in the first second of a cut can still lose its allowance.

**A raise need not have an entry of its own.** One that is ahead of need now waits 20 ms for others, unless a caller has been refused. With the runs of [the table above](#what-it-costs), before the change to lowerings:

| Scenario | All messages | Those of Raft | False rejects with no `short_ttl`, then without and with the wait | On links that are not thin |
| --- | --- | --- | --- | --- |
| `rings` | +3.5% became +1.8% | +15% became +2.8% | 520, 530, 521 | 0, 4, 5 |
| `backbone` | +3.5% became +1.4% | +19% became +2.9% | 1,021, 1,086, 1,020 | 0, 0, 1 |

The stewards' syncs were not counted again. With 30 edges fewer raises meet, and Raft's messages still rose by up to 18%. Topping an allowance up whenever a report leaves anyway saved no more than 0.4% of the messages, and was dropped.

**Chaos excused too much.** Where classes have limits, its demand for 95% left out 4% of the link for standbys, although they take 2% of all but tiny links. It now leaves out only that. With nothing left out, 4 of 380 seeds missed, and the worst had 93.8%.

**The log that passed its part** did so by up to 132 KiB without `short_ttl` too, in 6 of 20 runs that began with a smaller batch. The first rejection of a long request had only shifted the frames.
A compaction noticed that its events had filled their room only in the frame after, and each frame brought another batch of 266 KiB. It now ends in the same frame, and the closest of 60 such runs stayed 309 KiB below.

## What stays

- A refounding's fence does not shrink, since nobody knows what it holds.
- An edge that cannot measure its downtime keeps its dead sessions for what they had left. If others have taken that room, its films are not renewed until those end or are released.
- The allowance is held until the last deadline, even if the films end sooner.
- An edge that goes dark within 3 s of a long request can keep a larger margin. On its own link that is up to 20%, for 20 s.
- With class limits, the edges in touch keep 2% to 4% of a link ready for important classes. That comes off the 95% too.
- Long reservations that must move after a fibre cut need allowance on their new links. So an edge that cannot reach those links' steward moves only what its margin covers, whatever its slack.
- A steward that has lost its majority ends its edges' sessions after `short_ttl + lease`, and not after `max_ttl + lease`.
