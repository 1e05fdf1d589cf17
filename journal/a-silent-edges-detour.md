# Room for a silent edge's detour

## The problem

An edge that is dead or cut off during a reroute has its quota on the old links, while its traffic takes the new ones. On real processes, a dead edge's film of 600 Mbps went round by a link of 1 Gbps, and another edge then booked 500 Mbps of that link.

## The design

The node that commits a reroute first reads the books of the old links. For each edge whose paths change, it puts a **detour** into the plan: the old paths, and the least that the edge is charged on any link of each.
A steward's leader withholds that much on the links that the edge's paths have now and did not have then. It stops once the edge's report names the new plan. Every 5 s the Arbiter's leader copies the charges anew, and drops the detours that are over.
`verify/model/detour.pml` has the rule, and breaks with each of six parts taken out.

Only the first column was built. The alternatives are arguments.

| Choice | The alternative, and why not |
| --- | --- |
| The plan carries the copy. | Stewards never talk to each other. A message of their own would need repeating through elections and refoundings, which the plan does already. |
| The leader withholds it, and the ledger knows nothing. | A fence in the ledger makes an overfull link drain, so live sessions would give way for a dead edge's idle slack. The plan's arrears are such fences, and nothing lifts them when the edge returns. |
| Every edge is copied. | A steward misses an edge only after up to 21 s, and a cabinet often dies with the cut. |
| It copies the whole charge. | The model overbooks with the last reported use, since a cut-off edge spends its slack. |
| The steward compares the old paths with the present ones. | Amounts by link would have to be worked out again at each later reroute, and given back at a repair. |
| A second commit drops what is over. | Without it, a new leader would withhold room for hours for an edge that had followed long ago, and died since. |

## What failed

The first version only stopped grants. It passed in the simulator, and the first test on real processes overbooked all the same. There one edge had the way round to itself, and held 520 Mbps of idle slack. Nobody asked for quota, so nothing recalled it.
The leader now tells the policy how much the pool lacks, which recalls slack as it does for a waiting edge. The simulator has that story too.

## What it costs

- A dead edge's idle slack is frozen twice, and can fill a narrow way round by itself. In one test it held 1.1 Gbps for a film of 600 Mbps, so nothing new fitted a detour of 1 Gbps. `fence end` frees both.
- The change of a reroute that touches 400 edges grows from 50 to 83 kB, and a small one follows it.
- A reroute waits for the old links' books, for a second if a steward has no leader in reach.
- In the audit's night, the reroutes cost 61 false rejects without the copies and 93 with them, in one run each. With them, 16 were beside an edge that was cut off. None came later than a second after its reroute.

## What a second model found

A model tester that had not written this found three ways in which the room was not kept. Each has a story in the simulator, on a way round of 1 Gbps.

| Case | Before | Now |
| --- | --- | --- |
| No steward of the old path answers, or all have been refounded. | The path got no copy, and another edge booked 1 Gbps beside a dead edge's 400 Mbps. | The copy starts at the narrowest link's capacity, and each link whose books are known can lower it. |
| Every wall clock is stepped two hours ahead. | The copy had a deadline by the wall clock, so 800 Mbps were freed while the old link's steward still held them. | The copy has no deadline. |
| A class may have 90% of the link. | It booked 180 Mbps where 100 were left. | Every limit of the link withholds the whole copy, since nobody knows the classes of that traffic. |

One change mends the first two. The periodic look at the books now takes each charge anew, so an unknown amount needs no flag, and a copy ends when the old steward's stopwatch frees the quota.
It also corrects a copy that was made just before a last grant. We saw that by chance: the books showed 525 Mbps at the edge's death, and 800 Mbps a second later.
The price is that the room returns up to 5 s after the quota, and only while the Arbiter and the old link's steward have leaders. While a detour lasts, the Arbiter's leader fetches those stewards' holders every 5 s.

Counting the copy against class limits costs rejections, which the audit calls false since it does not count the silent edge's traffic. These are those of the night's reroute beside an edge that is cut off for a second, among about 3,900 requests, on a busy machine.

| Build | False rejects in each run |
| --- | --- |
| Before these changes | 11, 25, 28, 72 |
| With them, but with no room taken from class limits | 58, 63 |
| With all of them | 145, 165, 231 |

We kept it, since a class could otherwise pass its limit on the real link. Copying the edge's charge under the old link's limits would be tighter where it holds much of a higher class, and has not been tried.

For some seconds after an edge died, `status` showed frozen room and three sound edges, since no steward had missed it yet. It now goes by the plan that an edge was last heard to follow. `headroom link` lists the edge as a holder.

On real processes, the room stayed frozen through a refounding of both stewards and a second reroute, and `fence end` freed it.

## An apply

At first only outages made copies. An `apply` that gave a circuit a higher metric sent a dead edge's film of 600 Mbps onto a link of 1 Gbps, and another edge then booked 500 Mbps there, on real processes.

| Way | Result |
| --- | --- |
| The node that commits an `apply` adds the copies. | They would have to be left out of what the admin signs. Any node that passes the change on could then freeze links with copies of its own. |
| It adds them in a second commit. | A crash between the two would lose the old paths. |
| The command signs a copy of the narrowest link's capacity for each edge that is rerouted. | Beside one dead edge that would freeze the new links whole for up to 5 s, and Rx ends the calls that are stranded meanwhile. |
| The command reads the holders, and signs true copies (chosen). | The second edge is refused. It costs one more call, of up to a second if a steward has no leader, and only when paths change. |

The command reads them at each attempt to commit, and so after any question to the operator. It uses the same code as a reroute, and the cluster settles the copies in the same way. Chaos now applies a new metric among its outages.

## Without an inventory

At first such a cluster got no copies. It could make no plan by itself, so nothing could drop a copy once it was over. And edges follow a `protect` list with no plan at all.
Only the chosen ways were built.

| Who drops a copy | Outcome |
| --- | --- |
| The command, by a second signed plan | It cannot wait hours for a dead edge's quota, and `fence end` would free nothing. |
| The cluster, whatever its topology | A stolen key could then raise the version of every cluster's plan, and with it use the arrears, which need no signature. |
| The cluster, if the signed plan says `KeepsDetours` (chosen) | That is set only where there are `protect` lists or copies. The plan that finishes an upgrade must stay readable by 0.8.0, so an upgraded cluster gets it with its next `apply`. |

The first version copied every rerouted edge, as with an inventory. So a second plan followed each such `apply`, and an older test that expected the next version's number failed. Without an inventory, the command now copies only the edges that do not answer it. One that dies in the moment before the commit gets no copy.

| How a `protect` list gets a copy | Outcome |
| --- | --- |
| Each edge tells the protection's steward its charge beforehand. | A new leader would not have a dead edge's word, and that steward does not hear of the cut. |
| The plan lists the links that are down, and every `link-down` copies every edge. | Edges move before that plan comes, so live ones would be counted twice, and every flap would make two plans. |
| The steward says which edges have not heard (chosen). | A full report has always had the link states that its edge knows. The Arbiter's leader waits 0.3 s for that list to empty, and copies only those that are left. With no edge silent, there is no plan. |

The copy names the route that the traffic takes, since after a `link-up` that is the path's own again. `detour.pml` is unchanged, and does not have the 0.3 s.
What others book in that time stays, as on any link that a detour overfills. An edge that got the plan, but could not reach the steward of the cut link, at first passed for one that had heard.

One chaos seed in seven now settles such copies. Seven of its first 150 failed, all because the simulator founded a cluster at feature version 7 with the new field set.

## What a model of protect lists found

A second model tester found two ways to overbook the protection. Each has a story, and `protect.pml` breaks without either fix.

| Case | Before | Now |
| --- | --- | --- |
| A dead edge's path has two links. Both are cut and one is repaired, or one has flapped before the other is cut. | The edge was taken to go by the opposite of each state that it had missed. So it seemed to be on the protection already, and another edge booked 940 Mbps where under 500 were left. | It may go by either state. If any choice puts it on the other route, its charge there is copied. |
| An edge misses a cut, comes back, and dies before the next cut. The Arbiter has no leader meanwhile. | The first copy stood, and the edge had its plan, so nothing was withheld. | A copy names the latest declaration that its edge has missed, and a later one dates it anew. |

Dating a copy anew whenever its edge has the plan would need no new field. But an edge that hears all except one steward would then cost a plan every 5 s.

One case stayed, until [the plan carried the states](#the-plan-carries-the-states). An `apply`'s copy is kept on the path's own links, and a protection's copy is made from the path's present routes. So if an `apply` and a link's state both have a part in a silent edge's route, neither copy covers it. A fix would give every copy a destination that follows the links' states.

On real processes, seven declarations and a restart of every node made no plan while all edges were alive. A dead edge made one, and no more in the next 16 s.
With an inventory, 30 applies of new paths in a row all passed, the slowest in 1.1 s. The cluster added six plans of its own, to settle the copies. An `apply` that changed no path was followed by none.

## The plan carries the states

Two ways to overbook a protection were left, and they had one cause. With an inventory, the plan says which route a path takes. With a `protect` list it said only half of that, and the links' states said the rest.
So an edge that had the plan might not know its route, and an `apply`'s copy did not know where the traffic went.

A detour now has the states of both routes of its paths. The steward works the route out from them, and the edge takes them with the plan, as if their steward had sent them. A copy whose states change is dated anew.
An `apply` copies the charges on both former routes, also if it changes only the `protect` list. Where a link's state is unknown, room is kept on both present routes. That replaced each copy's own destination and date.

| Alternative | Why not (argued) |
| --- | --- |
| Only the Arbiter's leader ends a protection's copy. | An edge that is back would wait up to 5 s for its own room, and for ever without that leader. |
| The edge tells every steward all the states that it knows. | Every report grows, and the edge still does not learn of the cut, so its whole quota stays frozen where only its use need be. |
| An `apply`'s copy is always kept on both routes. | A dead edge would freeze its protection for hours, with every link up. |

`protect.pml` now has an `apply`, and an edge that hears of the plan and of each link by itself. It holds in 5.2 million states, and breaks without each of five rules. One of those, to date a copy anew before asking whether it is over, was not in the first design.

What we found on the way:

- **Two reroutes were not added up, with an inventory either.** A steward kept the largest of an edge's detours, since "the edge follows just one of the earlier plans". But each detour has only the paths that its own reroute moved. Two cuts sent a dead edge's two films of 350 Mbps onto a link of 1 Gbps, and another edge booked 610 Mbps. They are now added up, and a charge that bounds several counts once. That keeps too much if an edge holds quota on two former routes of one path.
- **The known issue's test showed another bug than it named.** Its filter missed statements that came in a bundle, so the edge did hear of the cut. It then waited half a second for its turn to move, because the steward did not answer, and others took the room. That is [mended only in part](outlooks.md#others-take-the-room-meanwhile). Not waiting would lose the order of classes, and keeping room for an edge that has heard would keep it from its own moves.
- **The first version carried a forgotten link's state.** One `apply` can forget a link that was down, and give its number to a new one. The books that the command had read still called that number down, and the edge would have believed it. A state is now copied only if it is of the same link.
- **Copying both routes keeps more than is needed.** An edge that had moved a film of 400 Mbps to its protection still held 500 Mbps of the cut link 40 s later. When it died and an `apply` replaced the protection, 1,020 Mbps were kept for it. It might have spent either, had it heard of a repair.
- **No admin signs the states,** and no `link-up` overrules one that is dated years ahead. So an edge that trusts its clock takes none from over a minute ahead.
- **Chaos could not judge this among its faults.** A check of the settled plan against what each running edge believes found nothing to judge in 500 seeds, even with a fault made for it: there are few moments at which every steward has a leader and nothing is left to settle. It now stages the cut in the healed cluster. If edges ignore the carried states, 18 of 400 seeds that settle detours fail, 2 of them as overbooked. In the other 16 a copy never ended, since an edge that hears of a state late tells its steward so only in its next full report. The plan now brings the state and prompts that report.

## An edge that answers, but has no run

A third model tester killed one half of a pair, let the other take over, killed that too, and started the first again. It waited for its other half, as it must, but it answered the command. So an `apply` without an inventory gave it no copy, and another edge booked 1 Gbps of the link that its film of 400 Mbps now took.
The command now spares an edge only if both of its halves answer, and the books that it has read do not call it silent. A single edge that waits to start is still spared until a steward has missed it.

The same tester ran 640 random stories in the simulator. Each had 14 steps of cuts, repairs, new paths and protections, and an edge with two films that was killed, paused, cut off or brought back. After each step, other edges booked all that they could of the links that the films really took.
No room stayed frozen, and no link stayed down. Nine stories overbooked, all in the way that is described next. In each, the live edge had stranded a film because its path was down, and was silent when that path was repaired.
On real processes, the room was right through a rolling upgrade from 0.8.0 and back, and through a refounding of both stewards.

## What it does not cover

The room is given up once the edge has heard, even if it then strands the reservations. Keeping it would stop those very reservations from moving. An edge that is being retired has no paths, and so no copy.
Chaos runs the copies among every other fault, but its checker judges only the books, and not the traffic on the new links. Only the stories, one staged cut and one test on real processes judge that.
