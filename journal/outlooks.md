# Outlooks: turns after a cut, and room ahead of a planned one

## The problem

A planned outage kept no room. In a story with four edges and a way round of 1 Gbps, callers booked 2 Gbps past its start, and 200 reservations were stranded then.
After a cut, each class asked for quota one refill after the one before. An edge that heard 150 ms late lost its call's room to another's television, with an inventory and with a `protect` list.

Commit 17c7af15 had a mechanism for each. Its room ahead was escrowed, as a second link for each planned time. Needless refusals were 29 of its 101 failing seeds.

## One exchange for both

Both need one thing: what the other edges have yet to bring onto a link. So a report may carry the edge's **outlook**, and the steward answers with the sum of the others'. The edge decides the rest alone.

| Part of an outlook | The steward's sum | What the edge does with it |
| --- | --- | --- |
| The first class that it has yet to move | The first of all edges', once each has answered a roll call and has the plan | A lesser class waits. |
| What it will have on a link at a planned time, by class | The sum of the others' | It refuses what would not fit. |

It replaces the stagger of one refill, which remains only until an upgrade is finished. Only the last row below was built.

| Design for the room ahead | Why, or why not |
| --- | --- |
| Hold real quota of the way round, as a move's claim does | It would refuse a call at 22:00 for a film that moves at 02:00. |
| Escrow a second link, as 17c7af15 did | The bound is hard. But a new link starts with no quota and no estimate, so it rejects while it is empty, and three of that tree's bugs came from reusing links' numbers. Adding links now needs a signature too. |
| Escrow it as a class limit | Limits need no signature and reuse no number. But fences, refoundings, allowances and the boot mark all take a limit for a part of its link's use. |
| Add up what the edges say (chosen) | Nothing is divided, so no room lies idle at another edge, and no ledger changes. The price is that edges can pass the room together, by what they book before they hear. |

The overshoot is stranded at the start, as all of the excess was before. A needless refusal is lost for good, so we preferred that side.

We also looked for a way to use the turns after a break, and the relief of a crowded link. The first deal out quota for use that is restored already, and the second begins only once a move has failed. Neither knows of an edge that has yet to hear.

### How much is told

An edge tells of a change once it exceeds its part of half the distance to the capacity, and the steward once the sum has moved by a quarter of that. So an empty link costs almost no messages, and a nearly full one is exact.
A fall counts only from a two-hundredth of the capacity, or every release on a full link would cost a message to each edge. Both sides wait 0.2 ms for each edge between two pieces of news.

That was good enough only for small requests, as a model tester found. With 200 Mbps released of a way round of 1 Gbps, the steward never told the others, and 900 Mbps were refused for as long as nothing else changed. With 150 Mbps booked, another edge admitted 950.
Now a hundredth of the capacity is always told, and an edge tells within a second what could add up to that among all sharers. In the two runs [below](#what-it-refuses), reports and statements rose from 2,031 to 7,124, and from 10,082 to 13,935.
A story then put films through lost messages, crashes, cuts, a refounding and outages that were called off or overlapped. After each, the room was right to within 5% in 80 seeds.

### Renewals

17c7af15 refused every class but the first alike. Then television that had booked the way round first could end a call that an unplanned cut would have kept. So the sums are by class, and a renewal need only fit beside its own class and those before it.

### What will be stranded is counted too

Each link's sum stands alone. If 720 Mbps were booked before the outage was planned, and one link of the way round has 100 Mbps, the next link still keeps room for all 720. Which of them will move depends on every edge and on another steward's link, so no edge can leave the rest out. Nothing is booked that way once the forecast is there, except the first class's renewals.

### The three seconds after

A lesser class now waits for its turn, and its edge has by then said that it follows the plan, which ends its detour. New requests could take its room meanwhile. So a forecast stays for 3 s past its time. After an unplanned cut nothing covers that wait, which a dead edge makes 0.4 s.

### A silent edge

At first every lesser class waited 0.4 s for an edge that did not answer. A move that waits claims its edge's slack, so new requests on those links are refused meanwhile, even if they are empty. The audit's night showed that as its reroute beside a cut-off edge: 189 and 285 false rejects, where the build before had 13.
With an inventory, that edge's whole quota is withheld already. So an outlook also says how much the waiting moves need, and if all of that fits beside the detours, nobody waits for an edge that lacks the plan. In a story, the last of three classes then moves after 63 ms.
On a link that lacks room the wait stays, and so do those refusals. The night's way round is such a link.

A model tester ran that night three times on each build. In that step the judge still counts more false rejects, but callers are refused no more often.

| In the 3.8 s around that reroute | Before | Now |
| --- | --- | --- |
| False rejects | 57, 9, 2 | 248, 65, 75 |
| All rejects on the path | 560, 673, 613 | 558, 605, 645 |

The link is asked for more than it has either way, and the judge calls a reject false while what it sees there is under 95%. So we kept the wait.
In four seeds of the simulator's `primetime`, false rejects fell from 145–155 to 44–74, though other changes lie between those builds too. Those of `outages` stayed within 3%.

### Others take the room meanwhile

A move that waits for its turn asks for no quota, and its edge has heard of the cut, so no detour stands in for it. That was first seen with a steward that did not answer. A model tester found that any edge of the same steward which has just died is enough, and that 0.8.0 did better.
In each run a film of 400 Mbps had to move to a protection of 1 Gbps, and another edge began to book all that it could, 20 to 50 ms after the cut.

| What the other edge booked, in Mbps | 0.8.0's stagger | Turns | Each steward's turn counts by itself (kept) | The move asks at once (undone) |
| --- | --- | --- | --- | --- |
| Nothing else is wrong | 600 | 600 | 600 | 600 |
| The steward of another new link is silent | 600 | 1,000 | 600 | 600 |
| The protection's own steward is silent | 540 | 920 | 920 | 560 |
| A third edge has just died | 560 | 970 | 970 | 570 |
| The same on real processes, with a paused edge | 460 | 800 | 800 | Not run |

The first four rows are from the simulator, where the stagger is this release's at feature version 7. The last has 0.8.0 itself.

A move now asks for a link's quota as soon as that link's steward lets its class go, which cannot cost an earlier class anything there.
Asking at once, and only moving in turn, failed all eight stories of an edge that hears 150 ms late. Television held the quota when the call asked. It was not yet use, so the relief saw no lack of room, and the call stopped holding the lesser classes up.

The steward already knows how much the waiting moves need, and could withhold that while it waits only for silent edges. It would have to stop for an earlier class's moves, and go on until the movers' own asks arrive. That has not been built.
The loss is what others admit in 0.4 s. The runs above are a worst case, since their caller fills the link in that time.

## What it refuses

24 simulated edges get 400 requests a second for 15 s, mostly at a few of them, with no `wait`. Half would outlast the start. The way round has 10 Gbps.

| Demand past the start | Build | Refused with room under 95% | Refused rightly | Most that was promised | Reports and statements |
| --- | --- | --- | --- | --- | --- |
| 8.5 Gbps | Before | 0 | 0 | 85% | 431 |
| | Now | 0 | 0 | 85% | 2,027 |
| 20 Gbps | Before | 0 | 0 | 204% | 638 |
| | Now | 0 | 1,030 | 100.2% | 9,691 |

The audit's night ran on real processes, once for each build, on four cores of a busy machine. It counts what was surely promised, so its percentages are low.

| | Before | Now |
| --- | --- | --- |
| Most that was promised past the start, of the class's limit | 131% | 81% |
| Refusals for the outage, each of which the judge found owed | 0 | 462 |
| False rejects in settled time, of about 37,000 | 9 | 1 |
| False rejects around the start | 26 | 7 |

## What chaos found

Two of the first 150 seeds with outages failed, both by a forecast that never ended. In one, chaos took the inventory away by hand within the three seconds, which no command does. In the other it had added an edge that the inventory lacked, and the lingering forecast was appended to that edge's paths for good.
A later seed had a request in the very step that brought a new plan, which was refused by the forecasts of the one before. Such a request is now not weighed.
The checker allows a `KEPT` for the first class, or for a link that a request would not take now, only if it does not fit beside what may lie on that link at the time. It never allows one for a renewal of that class.
Its first sum had every reservation of every edge, on any path and released or not. It now counts only the paths that will cross the link, and each group once. Of what has been released, it counts only other edges' since the forecast was made, which may not have been heard of. The stories and the audit hold the refusals to the true sums.
Chaos runs the turns among its other faults, but only the stories judge their order.

`turns.pml` was written after the code, and found nothing.

## The latent claims, read again

A seeded story has callers come and go on a nearly full link, each request just behind a release, beside stranded reservations of two classes. In 600 seeds none overtook a stranded one of its class. Without latent claims, 8 of 40 seeds do.
Its first version also failed 7 of 150 seeds, with `LINK_FULL` at 83 to 89%. In each, the link had been over 95% full until the release in that same step. What is freed of a full link goes to the stranded until the steward says otherwise, which is older than latent claims, so the story now allows it.
