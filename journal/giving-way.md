# Lesser classes give way at renewal

## The problem

An extension takes no more bandwidth, so it always succeeded. A link that was 90% full and lowered to 60% stayed over its capacity for as long as callers renewed.
After a reroute that one edge heard of 2 s late, 443 of its 600 calls were stranded behind other edges' television, and lapsed.

Nothing may end before its stated expiry, and each decision must be local. So the only lever is to refuse renewals, on advice that the steward has sent ahead.

## The rule

**Each class in turn keeps what fits beside those before it, and nobody is refused who would fit.** That one sentence is both the order of the classes and "no more than is needed", and it is what `ExpectRelief` demands of every session.

While a link is draining, or stranded reservations wait for it, each edge reports its use of the link by class, in **lots** of one size. The steward tells each edge how much of each lot may stay.
All of it is soft state. It frees no quota and ends nothing, so safety rests on none of it, and a new leader learns it again.

| Choice | The alternative, and why not |
| --- | --- |
| The steward names what may **stay**. | Naming what must go counts a repeated message twice, and does not count a release. |
| An edge remembers whom it has refused. | Otherwise a session's retry is renewed while another is refused, each in turn, and none ever ends. |
| Lots give in proportion, the largest size first, rounded down while smaller ones can give the rest. | Packing the largest first needs no state, but ends a thousand voice calls to spare thirty video calls. Refusing the largest first ends 8 Gbps for a lack of 100 Mbps. |
| Sizes are known before anybody is refused. | Refusing whoever comes and pardoning later needs no sizes, but a refusal would then not last. |
| Shares change as little as they can. | An edge meets each reservation once in a third of a ttl, so a share that moved about could miss them all. |
| Lots that are being renewed give way first, with any whose ttl is no longer. | A share of long, unrenewed reservations frees nothing. Without the second half, the first young session to renew draws the whole share, however large it is. |
| A link and its limits are decided together. | Each would pick its own lots, and both would be refused. |
| A group gives way as one, and takes no new members meanwhile. | Its stream ends only with its last member. |
| Nobody gives way for what another link would strand anyway. | Television would end on one link of a detour, for calls that cannot pass the next. |

These alternatives are arguments, and were not built. The one that was is the first form.

## The first form knew only a mean

An edge reported the mean size of each class, and passed over a reservation of more than twice that. Four faults followed. The check of the order was dropped to let one of them pass.

| Fault | Cause | Now |
| --- | --- | --- |
| Twenty small sessions ended before an 8 Gbps one whose end was enough. | The mean hides it. | None ends, in its class or a lesser one. |
| In 55 lowered links, four sessions were refused while a lesser one was spared. | Each edge rounded its share up, and a lesser class got what that left over. | What is left over is less than any session that was refused. |
| A refused session was renewed while the excess lasted: seed 602199 at c2b019e1. | It was refused for a limit, after the link's own need had been covered. The limit then fitted first. | A refusal counts toward all that its link lacks. |
| 3 Gbps of calls were extended on a cut fibre, for as long as 1 Gbps of television had to run. | Each asked only whether it would fit by itself. | Only the first in the queue that the room is enough for are extended. |

A fifth was the checker's. Seed 519640 at 4630e507 read as 42 kbps over a lowered capacity of 1,776 for good. The first class alone held 3,059, and a call of 1,818 shared one of its streams.
Its end would have freed nothing, but the check held every class to the link's capacity as if that were a limit of its own. This was read from the trace.

**A wrong guess.** I took a dead edge's last report to keep calls waiting for television that could never give way. The story passed before my change, since a leader forgets the report when it loses touch. The story stays, and the change went.

## How long a call may wait on a link that is down

Until the lesser reservation that has its room expires, which can be `max_ttl`. Any shorter bound ends a call for the sake of television, which is the inversion that all this is against.
The wait books nothing new, every answer says `stranded`, and it ends when the room can no longer be made, or 2 s after the steward is found silent.
The checker now works that room out from its own record, and allows 5 s for news. It catches the first form.

## Through a change of leader, or a restart

The audit of real processes saw sessions that had been refused for 2 s renewed during a planned hand-over, so a stranded one moved a whole ttl late. A refused caller retries often, so a gap of 30 ms is enough.
The one story of an election had a lowered link, which the ledger shows. A claim of the stranded is in no ledger.

The stories in `giving_way_faults_test.go` extend 30 refused sessions and one stranded call every 10 ms for 5 s. These are the counts before the change, on two seeds. All are now zero.

| Fault | Renewals of the refused | `LINK_FULL` for the call | Cause |
| --- | --- | --- | --- |
| The leader hands over | 0 and 3,000 | 3 and 4 | Its successor's first statement has no relief, which read as "nothing is owed". |
| The leader dies | 45 and 30 | 99 and 99 | The same. The call's edge also lost its reach, and so withdrew its claim. |
| The call's edge crashes | 3,180 and 6,150 | 104 and 106 | A new process claimed nothing for a second. |
| A refusing edge crashes | 7,350 and 7,350 | 0 | It forgot whom it had refused. |
| None: the first 2 s of a cut | | 108 and 108 | A move asked for room only once it was overdue. |

The first three are one mistake: **not having heard of a claim was taken for having heard that there is none.** These are the rules now. The alternatives are arguments, and were not built.

| Rule | The alternative, and why not |
| --- | --- |
| Only the leader that gave a relief withdraws it by giving none. Under a new or silent one it stands for 2 s. | A claim in the ledger costs a Raft entry for each change of advice. A minimum time for every refusal would end sessions after the excess had. |
| A relief's first second ends no refusal. | An edge claims only after it has heard its reach, so the first round always looks roomy. |
| While an edge of an awaited link is restarting or newly silent, no relief changes, for up to 2 s in all. | Counting its last claim counts twice whatever it has moved since. Waiting with no bound ends television for a dead edge's calls. |
| The latest 4,096 refusals are in the boot mark. | The log would survive a reboot too, but costs a sync for an answer that changes nothing. The steward knows amounts and not ids, and the callers retry before it can be heard. |
| A move waits as soon as a steward says that the link is full. Until its reach comes, an `Extend` gets `QUOTA_ON_ITS_WAY`. | Extending on trust would keep calls that have no hope on a dead link, for up to `max_ttl`. |

**What failed.** With the earlier claims, one story refused 1.1 Gbps of television for 1 Gbps of calls. I guessed that one edge withdrew its claim 100 ms after another had been given the room, and had a smaller claim sent at once. That changed nothing.
The trace showed it 30 s later: a call had moved, and its edge claimed the same room again until the reach on the path's other link fell. An edge now takes what has just moved off its reach. The prompt census stays, since it keeps that guess short.

Chaos now restarts the steward's leader and one edge, by a crash or a clean stop, while its lowered link gives way. With a lowered link forced into seeds 1 to 40, the old core broke the rule in 5 of 35, and the new one in none.
Chaos has no such check for the stranded. The stories and the audit do.

The price is that refusals can outlast their cause by 2 s, if that ends during an election or with its edge's death.

## What it costs

Each link lists its 48 largest sizes, always, since a scan of a million reservations could not come before the first renewal. These are single runs on a busy machine.

| | Without the list | With it |
| --- | --- | --- |
| Counting and uncounting a reservation on four links, with 4 rates in use | 95 ns | 210 ns |
| With 20 | 98 ns | 330 ns |
| With 5,000 | 90 ns | 185 ns |

A steward's round takes 0.9 ms for 400 edges and 11 ms for 10,000, and comes at most once in 80 ms and 2 s. Past 85 edges each lists fewer lots, down to its largest.

## Results

The stories in `giving_way_test.go` have ttls of 30 s. Two tests in `verify/e2e` show the like of the first two rows with the Go client's sessions.

| Case | Result |
| --- | --- |
| 9 Gbps in three classes, lowered to 8, 6, 3 and 1 Gbps | The link fits within two ttls, or comes down to the first class's 2 Gbps. Exactly what had to end was ever refused. |
| 600 calls whose edge hears of a cut 2 s late, behind 12 Gbps of television on a detour of 10 | All 600 calls move, and 7 Gbps of television stay. |
| The leader dies after the refusals | None of the refused is renewed, and no more are refused. |

With a lowered link in every chaos seed, 3 of 286 broke the rule once the upgrade was finished. The bound that lacked most chose the lots, and a stream of several classes counts differently in each bound.
Letting the one with least room choose gave none of 475.

## Limits

**Groups of several classes.** What a lesser member frees depends on whether the class above it stays, and on the bound. The two steps above, deciding the bounds together and choosing by room, were tries at this.
They left 7 of 600 links that were crowded with such groups refusing a session in vain. To be exact the steward would have to know each group by name, and a report has no bound then.
The check still allows one session for each edge there, and before an upgrade is finished, when no lots are sent.

The same rounding remains among the sizes that are not listed, and where several links of one path lack room. An edge forgets its refusals when its machine reboots, and all but the latest 4,096 when its process restarts. It then chooses again, which can add a ttl. A cut-off edge hears of no lowering.
`rig/giving_way_known_test.go` shows these, all but the 4,096.
