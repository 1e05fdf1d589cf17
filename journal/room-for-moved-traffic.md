# Room for traffic that has moved

## The problem

Routers move traffic at once, and the books move later or never. [A silent edge's detour](a-silent-edges-detour.md) kept room only until the edge said that it had the plan. Model testers then overbooked a real link in four ways on real processes: while an edge waited for its turn, when a path was removed and came back, beside a fence, and beside a stranded reservation.
All had one cause. To have heard of a change was taken for having carried it out.

## The rule

A steward keeps room for what an edge has left behind on its paths' former routes, until that is nothing.

- **The edge counts it.** A report says, for each new link and class, how much has yet to move. It also says what the edge's fences on the former routes may hide. The count is sent only after a whole round of the mover under the new plan.
- **The plan's copy stands in** wherever a leader has no count since the edge's last reroute, or has found the edge silent. So the copy stays in the plan until the edge says that nothing is left, or its charge on the former route has ended. Each new reroute folds the edge's earlier copies into its own.
- **Classes that fit are withheld** from the pool. What an edge asks for is taken off that, since the policy serves such asks before any request.
- **From the first class that does not fit, edges are barred** from new reservations, and nothing is withheld. The free room then goes to the moves that fit, and to more important requests.

`verify/model/displaced.pml` has the rule, and breaks with each of five parts taken out. It was written first. Its first run failed: a new leader lifts a bar while slack that was dealt under it is still out. That slack can be spent until its recall arrives, like any quota from before a change, so the model and chaos judge only what one leader has dealt.

## The options

Only the last row was built here.

| Option | Outcome |
| --- | --- |
| A move asks for its quota at once. | [Tried before](outlooks.md#others-take-the-room-meanwhile): television then held the quota that a late call needed. |
| Withhold what the waiting moves need, while the roll call lasts. | A model reader's prototype of 30 lines cured one story and broke two. It has nothing for stranded reservations, fences or a new leader. |
| Book a moved reservation on its new links at once, as uncovered use. | Argued only. It would delete parking and the roll call, but every count of use at the edge assumes that use has quota or has been restored. |
| Put the count in the ledger. | Argued only. It would survive an election, but a second reroute of a dead edge needs the former routes, which only the plan has. Each batch of moves would cost a Raft entry. |
| Always withhold the whole count. | Argued only. Two films of 600 Mbps for a link of 1 Gbps would keep each other out, and stranded television would shut out calls. |
| Withhold what fits, and bar the rest (chosen). | All four scripts hold. The price is two modes at the steward, with a recall between them. |

## Wrong guesses

- **A fence's room was first withheld from everybody.** An edge with 40 sessions lost power, and its path then moved to a protection of its own. That link had a fence of 520 Mbps for idle slack, and now 520 more, so 16 sessions could not move and lapsed. The restored sessions are a part of the fenced traffic, and to move them adds none. A fence's room now bars new requests and yields to moves.
- **A fence first followed any `protect` list that had moved within `max_ttl + lease`.** A chaos seed then lacked room for a fence of idle slack, 20 s after the repair. It now follows only if its incarnation may have missed the declaration, or the plan has a detour for the path.
- **A class was first to be barred only when it did not fit at all.** An older script has 400 Mbps booked and 600 stranded on 1 Gbps, and demands that first-class calls get in. A steward does not know the class of a request, so the bar now begins at 95% for any class that has a more important one. A larger important request can still be refused below that, as it would be if the stranded were booked.
- **A dead edge was dealt more slack beside its own copy,** 45 Mbps for 18, which failed an older story by 1 Mbps. An edge now gets nothing more of its former or its new links until it has counted. That also stops a slow edge from outgrowing its copy.
- **The stranded were first shown as frozen.** A dry run adds what is frozen to what must move, and would have counted them twice.

A copy that followed the edge's quota would cost a plan every 5 s for as long as anything is stranded. While the edge counts for itself, the copy therefore only rises or ends.

## What it costs

These are from the simulator, beside 0.9.0, with two seeds each and with trusted and untrusted disks.

| Scenario | Admits | False rejects | Messages for quota, a request |
| --- | --- | --- | --- |
| `steady`, `stadium` and `mesh`, which have no fault | The same in all twelve runs | The same | The same |
| `primetime`, with two fibre cuts, before | 38,856 to 38,900 | 63 to 76 | 0.51 to 0.54 |
| The same now | 38,626 to 38,697 | 81 to 91 | 0.48 to 0.50 |

A request pays one comparison for each of its links.

- A stranded reservation now keeps its own class and the later ones off every link of its new route that it fills, even if it can never move. Three older tests demanded the opposite, and [two](bugs/stranded-reservations-hoarded-links.md) [fixes](bugs/a-move-held-an-empty-link-behind-a-long-refusal.md) had made it so. They took such a link for empty, although the routers send the traffic over it.
- The judges of `bench` and the audit count only what is booked, so they call those rejections false.
- An `apply` that changes paths is now always followed by a second plan, with or without an inventory.
- Reports and statements have new fields at feature version 9. At 8, only the removed and the mended path are fixed, and the edge that dies just before an `apply`.

## How chaos judges it

The checker adds up every reservation that it knows to be live on the links that the newest plan gives its path, whether its edge is dead, has stranded it or has forgotten it. An admit must fit beside that, once its edge has been granted quota by a leader with that plan.
Among the faults few links are full at such a moment, so each seed with an inventory also cuts a circuit under one edge's traffic in the healed cluster, while the others book all that they can. In 200 such seeds, 88 had admits beside moved traffic, 1,699 in all.
The first 1,600 fresh seeds had no such failure, but about 750 more with an inventory had three. A copy of chaos with almost no faults and six such cuts a seed then failed 16 of 500, for three causes.

| Cause | Outcome |
| --- | --- |
| A bar was lifted once a move had asked for its room, and not once it held that. Others spent the slack that was being recalled for it. The model had this right, and the code did not. | Fixed, which left 13 of 500. `TestWhatAMoveHasAskedForIsKeptUntilItHoldsIt` has the rule, since a story for the race passed without the fix. |
| [A slow edge booked a route that had no copy.](bugs/a-slow-edge-booked-a-route-that-had-no-copy.md) | Fixed. |
| An edge was granted more between the reading of the books and the commit. | [Fixed later](bugs/a-grant-just-before-a-reroute-had-no-room.md). Until then the checker left out what such an edge admitted under its old plan. |

Paths with `protect` lists are judged only by the stories and by the older staged cut. One story takes twelve random steps of cuts, repairs, deaths, lost disks and elections, and held in 300 seeds. 0.9.0 fails 4 of its first 20.

## What stays

- Quota from before a change can be spent until the steward's recall arrives.
- A `link-down` is committed by the cut link's steward, and the protection's steward hears of it from the edge, or after 0.3 s from the plan.
- A reroute still calls a nearly full link full for a round trip, and two reservations that each need the other's room still do not change places.
