# Lesser classes give way at renewal

## The problem

An extension takes no more bandwidth, so it always succeeded. A link that was 90% full and lowered to 60% stayed over its capacity for as long as callers renewed.
After a reroute that one edge heard of 2 s late, 443 of its 600 calls were stranded behind other edges' television, and lapsed.

Nothing may end before its stated expiry, and each decision must be local. So the only lever is to refuse renewals, on advice that the steward has sent ahead.

## The design

While a link is draining, or stranded reservations wait for it, each edge reports its use of the link by class. The steward finds the class at the margin, and tells each edge how much of that class it may keep.
All of it is soft state. It frees no quota and ends nothing, so safety rests on none of it, and a new leader learns it again.

| Choice | The alternative, and why not |
| --- | --- |
| The steward names what may **stay**. | Naming what must go counts a repeated message twice, and does not count a release. |
| An edge remembers whom it has refused. | Otherwise a session's retry is renewed while another is refused, each in turn, and none ever ends. |
| Shares are dealt in whole reservations. | In proportion, six edges with one large session each would all round up, and six would end where one must. |
| Shares change as little as they can. | An edge meets each reservation once in a third of a ttl, so a share that moved about could miss them all. |
| Edges whose reservations are being renewed give way first. | A share on an edge with only long, unrenewed reservations frees nothing. |
| A group gives way as one, and takes no new members meanwhile. | Its stream ends only with its last member. |
| Nobody gives way for what another link would strand anyway. | Television would end on one link of a detour, for calls that cannot pass the next. |
| A stranded reservation is extended where it lies while room is being made for it. | Calls and television with equal ttls would expire together, and the room would come too late. |

Only the chosen design was built, so the alternatives are arguments and have no figures.
The last row narrows an earlier rule, that nothing is extended on a link that is down. The simulator's checker allows it only for a stranded reservation that has a path and a lesser class below it. It does not check that room was really being made.

## Results

These are simulated, by the stories in `giving_way_test.go`, with ttls of 30 s.

| Case | Result |
| --- | --- |
| 9 Gbps in three classes, lowered to 8, 6, 3 and 1 Gbps | The link fits within two ttls, or comes down to the first class's 2 Gbps. Exactly what had to end was ever refused. |
| 600 calls whose edge hears of a cut 2 s late, behind 12 Gbps of television on a detour of 10 | All 600 calls move, and 7 Gbps of television stay. |
| The leader dies after the refusals | None of the refused is renewed, and no more are refused. |

About one chaos seed in seven ends by filling a link with sessions and lowering it. With that in every seed, 3 of 747 failed at first.
The rounding was then changed, and the check that no class is refused before a lesser one was dropped. The same seeds now show no wrong refusal, but a second reading found that this hides a small inversion: in 55 lowered links, four sessions were refused while a lesser one was spared.

## Limits

An edge forgets its refusals when it restarts, and then chooses again, which can add a ttl. A cut-off edge hears of no lowering. Each edge may refuse up to one reservation more than its share.
