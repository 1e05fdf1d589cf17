# Who gets the room after a break

## The problem

Model testers found three faults of 0.8.0 on real processes.

| What happened | Cause |
| --- | --- |
| Two edges lost power. 57 to 60 of one's 60 emergency calls lapsed, while the other's TV renewed. | Each edge put only its own classes in order, and the first one back took all the room. |
| A wiped edge's neighbours said `LINK_FULL` at 70%. | The edge wanted quota for all that it had restored, although nobody renewed any of it. A want goes before every other edge's requests. |
| A region's power cut ended a third of the sessions on a link that was 40% full. | The fences took 75% of the link, since the edges' slack was almost as large as their use. |

The first two have one cause: restored use was a claim on quota before anybody had asked for it.

## Restored use is not use until it asks

All uncovered use is now excused, so the policy does not see it. [The fit test](renewing-in-part.md) is as it was: the covered use must fit the quota. `restored.pml` already lets an edge return any quota above its covered use, so the model needed no change. Everything below is soft state, and can cost a renewal but not overbook.

A renewal that lacks slack is rejected, and is remembered as an **ask** for 5 to 10 s. The edge wants the sum of its asks. A group asks once. If one link of the route has no room, only that link is asked.
That replaces the survey of routes, which guessed how much of each link the tightest one could match. It is deleted.

That has one cost. An edge that broke keeps a link's room from its own new ids for all that it has restored there, even for sessions that another link would bar. In one small replay, the edge used to admit after 1.7 s, and under the first loans it admitted nothing in the 77 s that were left.
The test of that replay then gave up its demand for an admit. With the present loans the edge admits after 0.5 s, and the demand is back. Every refusal before that admit must also be for lack of room.

**Asks alone were not enough.** Every first renewal would be rejected, and every restored reservation would read as `unconfirmed` for an hour, even on an almost empty link. So the steward **lends** quota for what has not asked. A loan raises the edge's band, so it is slack: it counts as free, and the usual recall takes it back.

| Loan | Result |
| --- | --- |
| Whatever leaves 20% of the link free | The first design. The audit demands that a reservation is confirmed wherever the fence and all use fit in 95% of the link, and between 80% and 95% this does not. That was found by reading the audit. |
| All, if that leaves 4.5% free, and otherwise whatever leaves 20% | The second design. It [ended the sessions of callers that renew only once](#callers-that-renew-only-once). |
| All but the slack that the link's edges need | Chosen. The audit's rule stands as it was. |

A link's only sharer is lent all that is free, since nobody else could use it.

### Reads

A read that does not say `unconfirmed` vouches for the reservation. A lost tail may have given its room to another, so a caller that reads it as confirmed and goes on using it needs new quota, for good.

At first a read confirmed whenever the loan was whole. One listing then turned the whole loan into use. In the audit's `comebacks`, whose load lists every edge, all 45 idle reservations were confirmed and the neighbour's first request got `LINK_FULL`.
It also took a rule of its own to keep two listings of one moment alike (chaos seed 301466), since a read took its class's turn.

| Option | Result |
| --- | --- |
| A read confirms, and the loan can still be recalled | It overbooks, as above. |
| A read confirms on a link's only sharer | It still takes that edge's room from new ids of a more important class, and is one more case. Rejected on paper. |
| A read confirms only where the edge is charged for all its use already (chosen) | A read takes no room and no turn. With 300 Mbps restored and listed, a neighbour is kept from 7 Mbps or so, in place of over 300. `comebacks` has its evidence again. |

The price is that an idle restored reservation reads as `unconfirmed` until its fence ends, even on an empty link. No shipped client acts on that field. A program that waits for it before it renews would now wait in vain, which the changelog says.
The audit used to demand that a read confirms wherever there is room. It now demands that of every renewal and repeat, as before, and of every read after one of those. In return, a read no longer excuses a neighbour's `LINK_FULL`.

### A restart

A process that restarted did not know which reads the last one had answered. So it kept its whole loan, which was 30% of a link in one test, and could renew nothing more until all fitted.

| Option | Result |
| --- | --- |
| Log one bit, which says that something restored has been confirmed | One renewal brings the fault back. Rejected on paper. |
| Log a bound on each link's covered use | The loan could go back, but the next request would need quota for all again. Rejected on paper. |
| Mark each covered reservation in its own record | Chosen. |

The mark is a flag, which costs at most one byte in a record that is written anyway. A read or a repeat that covers a reservation restates it once, and its answer waits for that sync. While the disk is stalled, such a read says `unconfirmed`. A break clears every mark.
`Breaks.Apart` says that the marks are complete. It is set at a break under feature version 8, and cleared with the order to end a fence, or once all use fits. A later process then knows all that the first did.
One test had relied on the kept loan: a removed link drains, so the loan went back and nothing could confirm what lay there. An edge now keeps its loan of a link that is removed or that its paths have left, which also ends a known issue of the process that broke.
The simulator's checker still holds every answer to all that the incarnation has ever confirmed, in any process. It demands that the rest fits too only if the break came before version 8, or once the log has an order to end a fence.
At first it lacked that second case. With a log that goes on marking after such an order, 700 chaos seeds then showed nothing.

A second model tester looked for a history in which the marks overbook, and found none. `restored.pml` now has them, with breaks under either version in any order. It passes, and it overbooks if a read leaves no mark, if a compaction drops one, if a break keeps one, or if the log goes on marking after an order to end a fence.
Each of those faults was then put into the code, as was an answer that does not wait for its mark's sync. `restored_marks_test.go` catches all five.

It did find one fault, in the events. A listing showed a reservation as unconfirmed, a repeat confirmed it, and the power went before the event that says so. The next process found the mark, but did not take it as a reason to announce anything. So a reader of events took the reservation as unconfirmed for as long as the link lacked quota for the others. A mark now counts as such a reason.

## Callers that renew only once

A program written to the manual of 0.8.0 may send one `Extend` shortly before the expiry. The first design made the tests of renewing in part repeat their renewals, which hid a loss. A model tester measured it, with one batch of renewals 8 s after a break.

| The link | Renewed in 0.8.0 | With 20% never lent | Now |
| --- | --- | --- | --- |
| 55% full, all of it the broken edge's | 161 of 275 | 30 | 162 |
| 18% its own, beside 60% of others | 90 of 90 | 4 | 85 |
| 15% its own, beside 70% of others | 69 of 75 | 5 | 56 |
| Three edges of 17% each break | 175 of 255 | 168 | 213 |
| On real processes, 18% beside 60%: TV | 152 of 160 | 18 | 160 |
| The same run: calls | 20 of 20 | 0 | 20 |

There were five causes.

1. A fifth of the link was never lent.
2. A loan was not topped up when room came later. The edge now stays in the allocator's queue, and is told when the room has grown by a quarter.
3. A class got only half of its room ahead of its asks, and loans were shared with no regard to turns.
4. The 5% that is kept for important classes lay in the pool, so those were the ones that always needed a second try. It is now lent to them, unless a dark edge may need it.
5. A turn can be ahead of the quota that has come, and an edge's viewers then took its calls' part. An edge again keeps its quota for its own more important classes.

How much to leave to the other edges is a real trade. An edge's **comfort** is the slack that it has on a full link. The false rejects are those of `faults --edges 48`, seed 0, where 0.8.0 has 4,033 a million.

| Left to them | Renewed of the 75 | False rejects a million | Messages to rebalance, for each request |
| --- | --- | --- | --- |
| 20% of the link | 5 | 3,261 | 0.174 |
| 4.5% | 48 | 3,261 | 0.175 |
| Three times their comfort, up to 4.5% (chosen) | 56 | 3,261 | 0.202 |
| Their comfort | 64 | 3,803 | 0.289 |

An edge that has long had no request has no comfort. So on a link whose free room is all lent, its first request needs a second try. Leaving each such edge one request lost 4 of 22 sessions in the small tests.
A larger loan also makes a larger fence if the edge breaks again, as 0.8.0's quota did.
Holding the renewal at the edge until its quota has come would lose nothing, but no answer may wait for the network unless its caller asks.

## Classes across edges

Giving way cannot help here. A TV session that has renewed holds its room for a whole ttl, and by then the calls have expired. So the room must be kept before the calls' edge is back.

Each edge that has uncovered use reports it by class, with its asks. The steward gives each a **turn** for each class: a level up to which that class may raise the covered use. A class's turns add up to the free capacity, less all that more important classes may yet cover anywhere.
The asks are served first. A turn that is lowered goes to another edge only once the first has echoed it, so two edges never spend the same room.

**An edge that is still dark.** The steward may not even have noticed that it is gone. So when one edge returns, the steward calls on all the others, and counts each as broken until it answers.

| What is kept for it | Result |
| --- | --- |
| Its whole quota | It needs no report in calm times. But an edge of viewers that stays dark would then end the TV sessions of an edge that is back. Rejected on paper. |
| Its quota, less the use of lesser classes that it last reported | Chosen. Each line of a shared link carries one number for each class. A new leader that has no report keeps the whole quota. |
| Room for every edge's important classes, dark or not | It would also serve an edge that breaks later. But it takes that room from the lesser classes after every break. Rejected on paper. |

**Healthy edges** have no turns, so their new viewers could still take the calls' room. The steward therefore deals up to 5% of the link to nobody, while restored use of any class but the last waits and does not fit whole. More would let a wiped edge's idle reservations starve its neighbours again.

**A miss that chaos found,** in one seed of about 6,000. The steward still took the dark edge for running, and topped up its band by 1,956 kbps after a viewer had renewed. That was fenced too, and the last call lacked its room. An edge that is called on is now dealt nothing until it answers, and all of its quota counts as taken.

**A wrong guess.** The first turn bounded the covered use alone. An edge's own calls then used up its TV's turn as they renewed, and a property test found reservations that read as unconfirmed although all had quota. A turn now bounds the covered use plus the edge's own more important classes.

Until `finish-upgrade` no steward follows the classes, so an edge asks for all that it has restored, and orders only its own.

## Lean slack on untrusted disks

A power cut fences slack as well as use. So the slack that a shared link's edges hold together is now at most 0.8 of what would be free beside the fences once all had renewed, and never bounded below 9% of the link. Past half full not all could renew in any case, and the bound rises again. The steward recalls what was dealt while the link was emptier.
Only the use of edges with untrusted disks counts, so nothing changes with `trust_disk: true`.

| Fill | Fenced before | Sessions that could not renew | Fenced now | Now |
| --- | --- | --- | --- | --- |
| 40% | 75% | 1,482 of 4,002 | 59% | 0 of 4,010 |
| 44% | not run | not run | 54% | 0 of 3,990 |

Those two runs had 0.9 in place of 0.8, and left only 0.9% of the link to spare at 40%.

## A fenced edge's reason

The reason used to say both why a request was rejected and whether an earlier attempt may be live. `earlier_may_be_live` now says the second. Keeping `CATCHING_UP` and adding a second reason would have spared old callers, but every caller would then have to read two reasons for ever.
The gate, Rx, the Python example and the judge never drew that conclusion from the reason. The Go client, the commands, the simulator's checker and the audit did, and read the field.
The test of restored use also comes last now, so that a link that is down or an owner's limit is not hidden behind it.

## Measured

These are simulated first decisions, in false rejects a million. The runs are small, since they had four cores.

| `headroom sim --scenario` | 0.8.0 | Now |
| --- | --- | --- |
| `faults --edges 48`, seed 0 | 4,033 | 3,261 |
| The same, seed 1 | 4,761 | 3,946 |
| The same, seed 2 | 3,258 | 2,315 |
| `faults --edges 120`, seed 0 | 1,183 | 735 |
| `steady` and `evening`, 24 edges | 0 and 0 | 0 and 0 |

The scenarios trust their disks, so lean slack has no part in that gain. Nearly all that is left is `CATCHING_UP` at the two edges that broke, which keep their room for their own restored reservations. Nobody renews in this scenario, but an edge cannot know that. Admitting new ids there would end sessions, which the audit's trial `renewals` forbids.

Lean slack was measured by itself, with the scenarios' disks made untrusted, on 24 edges.

| Scenario | False rejects without | With | Messages to rebalance, for each request |
| --- | --- | --- | --- |
| `evening` | 0 | 0 | 0.091 to 0.096 |
| `kickoff` | 4 | 5 | 0.184 to 0.200 |
| `step` | 0 | 0 | 0.173 to 0.176 |
| `bursts` | 2 | 3 | 0.218 to 0.212 |

An untrusted edge that is cut off at such a fill also has less slack to admit from. That was not measured.

### What lean slack costs on a small link

Those runs had too few rejects to show a cost, and I took them to mean that there was none. A model tester that was only following the manual found one. An edge with 112 Mbps of a link to spare rejected 800 kbps, at a fill of 30%.

Another edge had just booked six reservations of 100 Mbps at once, under a class limit of 1.8 Gbps. That leaves a lean budget of about 440 Mbps, which is less than the burst. The edge that changed channel kept its slack until its second request, and from then on had exactly its use.

| On real processes | That edge's quota of the class limit, with 25 Mbps in use |
| --- | --- |
| 0.8.0, three runs | 129 Mbps |
| Now, with trusted disks | 130 Mbps |
| Now, with untrusted disks, four runs | 25 Mbps, still so 20 s after the burst |

The simulator shows the same with no class limit, and not with trusted disks. So the bound is the cause. That the market then gives the whole budget to the burst's edge is my reading of the code, and was not traced.

It was found too late to change the policy, which needs the six scenarios with untrusted disks to judge it. I would try first a floor of one typical request for each edge that has had one lately, taken before the market clears. It is a known issue.

## Checks

Some chaos trials end with a **comeback**: two edges with different classes lose power and return in turn, or one restores what nobody renews. The audit has the trial `comebacks`, which finds both faults in 0.8.0.
With an edge that wants all that it has restored, 15 of 600 chaos seeds fail. With a steward that keeps no turns, 9 of 600 do.

**The checker once blamed the order for room that came too late,** in one seed of 10,000 (320006335). The fences left 3,953 kbps, so nothing of 6,250 could renew, and a call expired. Over a second later `short_ttl` shrank the fences, and six viewers that were still alive renewed.
The manual promises the first class the room that there is, and an expired call can use none. The checker had assumed that a fence stays whole until all that it restored has expired. It now bounds the lesser classes' room by what was neither fenced nor renewed in by the first class when the call expired.
While the fences stay whole that bound changes nothing, since the lesser classes cannot have renewed in more. Excusing every trial with `short_ttl`, or with a fence that shrank, would have hidden a viewer that took the room before.

The model tester also broke three edges with three classes and groups, in any order, on 12 seeds each: with limits, listings, a leader that is killed, kills, a clean stop and a late return. No class lapsed while a lesser one renewed.

## A second break, or `fence end`

The order does not hold through either, and nothing is overbooked. We looked for one rule that would cure this with the reads, and there is none, because the cause differs. A read took room that was free. Here no room is free. The shares below are of the link, in the known issue's test.

| History | What holds the link when the calls ask |
| --- | --- |
| The calls' edge breaks again | The first fences have 65%, and the calls' second has 15%. Each may be in use by its own lost tail. Viewers that renewed in the last 20% have been promised it for a ttl. |
| `fence end` for the viewers' edge only | The calls' fence has 40%. The operator has said that the viewers' 50% is in use, until their stated expiries. That leaves 10% for 40% of calls. |

| Option | Why not |
| --- | --- |
| The viewers give way at renewal, as for a stranded call | A refused viewer keeps its room until its expiry, and the calls have no longer to run than that. Only a call that happens to outlast a viewer would be saved, while viewers would be refused for all. Not built. |
| Keep room for the important classes to break once more | In the first history that leaves the viewers 5% in place of 20%, after every break, and a third break needs as much again. It does nothing for the second. |
| `fence end` keeps only what is in turn | The rest is live traffic, so the link would be overbooked. |
| End the viewers early | That breaks promise 2. |

These were weighed on paper. What the operator can do is end the important edges' fences first.

**The first row's reason was wrong.** Expiries are spread out, so viewers that are refused now free room at about the pace at which calls run out.
We measured the best that giving way could do, by having just enough viewers stop renewing at once, the earliest first. These are three seeds of the known issue's histories, begun half a ttl later.

| History | Calls that last now | If viewers give way | Viewers that last now | If they give way |
| --- | --- | --- | --- | --- |
| `fence end` for the viewers' edge only | 8 of 40 | 36, 39, 39 | 50 | 17 |
| The calls' edge breaks again | 0 of 15 | 3, 6, 8 | 9 | 0 |

It is still not built, for another reason. In the first history the calls have the same 10% of the link with the order as without it, so the order takes nothing from them: their own fence does.
After the order the viewers' edge is as healthy as one that never broke, and a healthy edge does not pay for a neighbour's fence. To have it give way would end 33 sessions to book 32 calls a second time, which one more `fence end` does for nothing.

If that rule is ever given up, a steward could add each edge's unrenewed classes to its census, as if they were stranded. Two things would then need care. A call that lacks room on two links would have viewers give way on one in vain, unless its edge bounds the claim by the other, as moves do. And the audit forbids giving way on a link that has not lost room.
