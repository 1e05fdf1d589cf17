# The cluster knows its outages

## The problem

What was down lived in an operator's shell history. A model tester applied a cut with `route --down`, and found it nowhere in `status`. The next `apply`, as another operator would make it, booked traffic back onto the cut fibre, and asked nothing.
After `link-down` on a ring, even a top-class call was refused although the other way round was empty. An alarm system's role could not reroute, and nothing could be planned.

Most of this design was first built in commit 17c7af15, which was never released. Unless a figure is given, the alternatives below are arguments, and were not built.

## Outages are part of the plan

Paths are a function of the inventory, the list of outages and the time at which the plan was routed. The Arbiter's leader computes it outside the core, and commits an ordinary change.

| Choice | The alternative, and why not |
| --- | --- |
| The leader routes. | If the command did, the role `operate` could propose any plan, and a planned start would need a process of the operator's. |
| A planned start is a commit. | Edges could switch by their clocks, even cut off. But each would hold every future set of paths, and one that missed a cancellation would switch alone. |
| The inventory is in the plan, compressed, and in a change only if it differs. | In the Arbiter's ledger it would cost edges nothing, but a refounding would lose it. An outline leaves it out. |
| The plan says when it was routed. | With the clock of whoever runs `apply`, a retry could show another difference, and a fast clock would start a maintenance. |
| A path with no circuits left keeps its usual links, which are down. | Removing it, as `route --down` does, tells callers that their request is invalid, and sessions give up. |
| Each alarm is an outage, and its hold is an end time. | Counting in the gateway would tie Alertmanager to one gateway, and lose the count with it. |
| A link records what line-ups take beside its capacity. | A reroute moves line-ups, and so changes capacities. With the sum fixed, the admin's signature still covers it. |

## A cluster without an inventory

`route --down` labels the links that it avoids, since two plans alone cannot tell a forgotten cut from a repair. The first version asked only if a file put some links back while it took others out.
That spared a repair the question, and let through the very case that had been reported: another operator applies the whole network. Now every return to service asks. The price is a `--yes` in each repair.

## link-down

We wanted one way to say that something is down, and weighed three.

| Design | Outcome |
| --- | --- |
| The command orders an outage instead. | It would then need the Arbiter. `link-down` works with only the link's steward, which matters most when a cut has split the cluster. |
| The command does both, or falls back. | A caller of the API, a command that is interrupted, and a link that was down before the inventory came would each leave a link down with no reroute. |
| The steward's word stays the truth, and the Arbiter's leader copies it into the list. | Chosen. The node that takes the order prompts the leader, which also compares every 5 s. A late or repeated prompt does no harm, since the leader asks the steward itself. |

For a moment the link is down and the paths have not changed, so reservations read as stranded. At first each also got the event for that, 80 ms before its move, and the Rx gateway judges a call at that event. An edge now waits 2 s for the reroute before it records one.
`outage end` must declare such a link up first, or the outage would come back.
`link-up` ends only what `link-down` made. Otherwise a script that follows a flapping port would end a maintenance.

## Which of apply's guards a reroute needs

| Guard | For a reroute |
| --- | --- |
| The checks of the node that commits: memory, size, and a cluster of one that is fenced | They apply, since it is the same commit. |
| An order takes effect at most once | The first version fetched a new basis for every retry, so an order with an unknown outcome could undo a later one. Now it is repeated only while the plan has not moved. |
| A change must outlast the Arbiter's members | The command saves the plan in the cluster's folder, or sees it on another node. It also names the edges that lack it. An alarm and the schedule have no such check, but both are repeated. |
| Renames, removals, and files that look cut short | They cannot arise, since no link comes or goes. |
| The question before reservations are stranded | A cut has happened already. `--dry-run` gives the figures. |

`apply` itself needed one more: moving a circuit out of a duct that is cut puts it back in service, so that asks.

## Ranking failures

A dry run for each of 1,450 failures would route the network twice and rehearse every edge. `outage rank` routes once for each, on all cores, and rehearses only the edges that the failure touches, against the load of all.
A test holds each figure to that of the full dry run, on random meshes.

## What it takes

`benchmarks/reroute` takes a core router out, which changes every edge's paths. These runs had four cores of a busy machine.

| Fleet | Every edge has the paths | All has moved | `outage rank` |
| --- | --- | --- | --- |
| 100 edges and 560 links, real processes, 300 reservations each | 322 to 456 ms | 524 to 922 ms | 0.6 s |
| 200 edges and 1,040 links, the same | 907 to 1,650 ms | 2.2 to 3.3 s | 2.0 s |
| 400 edges and 2,000 links, real processes, 90 each | The four cores could not keep 410 processes answering. | | 17 s |
| The same, simulated, with hops of 2 to 3 ms | 61 ms after the proposal | 161 to 184 ms | 3.4 s, without asking the edges |

The real runs were made before a reroute [copied charges](a-silent-edges-detour.md). Routing the cut takes 16 ms at 400 edges. The inventory is 7.8 kB of a plan of 156 kB.

### At 400 real edges

These ran on a 32-core AMD EPYC virtual machine, with `-standing 900`, so each reroute moves 285,000 reservations. Each row has three runs of two cuts and two repairs, and times run from the start of the command.

| Each row adds to the one before | Every edge has a cut, ms | A repair, ms | All has moved, ms |
| --- | --- | --- | --- |
| e61631fc | 733 to 1,815 | 1,331 to 2,389 | 1,116 to 4,230 |
| The local cluster fetches the new plan from one node | 660 to 1,058 | 1,151 to 1,568 | 1,054 to 2,673 |
| An edge sends no plan to a neighbour that has not asked | 527 to 982 | 821 to 1,364 | 1,004 to 2,521 |

The host was busy during two of the first row's runs. Its quiet one had 733 and 1,176 ms for the cuts, and 1,435 and 1,578 for the repairs. The last two rows are one later commit, with and without the last change, so the second row has that commit's other changes too.
`outage rank` took 1.9 to 2.3 s, and 6.2 s once on the busy host.

**So cuts meet the goal of 1 s, and five of six repairs miss it.** The first node has the plan after 114 to 150 ms. The rest is 410 processes that share 32 cores, where the edges that have the plan already move their reservations while the others wait for a core.
We have not found why a repair takes longer. A profile at 60 edges is flat: system calls take 17%, the moves 8%, and encoding and decoding 6% each. With a core for each edge, the simulator's 61 ms would be the bound.

Both causes had been found in commit 17c7af15, and were left behind in the port. The benchmark had also timed each edge's latest plan, which was often the one that settles the detours up to 5 s later.

## What the checker had wrong

Two chaos seeds in 300 failed with `unbacked-quota` in the step that adopted an outage. We first suspected the stewards, which we had just changed.
Chaos had added an edge with a `protect` list, which no inventory has. The edge rightly moved to it, and the checker allowed that only for a link that had been declared down. It now takes an outage for a cut too.

A second model tester checked that. It replayed seeds 159 and 880171 at the commits where they had failed, with only that line of the checker added, and both passed.
In each, the failing edge's path had a `protect` list and a link that the adopted plan took out, so the move was right. The checker allows the same after an outage as after `link-down`, and no more.

## What a second model found

| It tried | What happened | Change |
| --- | --- | --- |
| `outage end` twice, as a script that retries does | The second called off the next planned outage. | Calling one off needs `--from`. |
| A local time in the night when clocks change | It took one of two meanings, or an hour that does not exist. | Such a time is refused. A zone may follow a space. |
| A notification with 1,100 alerts | It was over the gateway's 256 KiB, so no outage began. | The limit is 32 MiB, and the token is checked before the body is read. The manual's route groups by the label. |
| Alerts with no fingerprint | One with a mistyped name passed for another circuit's alarm, and got status 204. | The name stands in for the fingerprint. |
| Fifty viewers at the gate, through 24 reroutes | Five of 7,922 requests were refused, each between a `link-down` and its reroute. | The gate tries again within the second for which it waits for quota. |
| Renaming a duct that is out, with `--yes` | `status` said that paths avoid the old name. | It says that the outage covers nothing. |

[Its findings about silent edges](a-silent-edges-detour.md#what-a-second-model-found) are in that entry. These held on real processes:

- A leader that was paused 0.3 s before a planned start, and one that was killed or paused just before a `link-down`. No reservation got `KIND_STRANDED`.
- Eighty flaps of an alarm that raced six runs of `apply`, and an alarm while `apply` waited for its answer.
- Renaming a circuit and its node while it was declared down, removing it, and putting it back.
- A fleet that was put back to before an outage, the refounding of every steward, and retiring an edge that was out.
- A cluster of 0.8.0 before and after its upgrade, and 26 ways in which people save an inventory.
- A call through Kamailio across three reroutes. It was hung up only when no circuit was left.

A wrong clock at a real leader was not tried.

## What came later

[Outlooks](outlooks.md) keep room ahead of a planned outage, and have the classes take turns across edges.
