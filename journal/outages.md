# The cluster knows its outages

## The problem

What was down lived in an operator's shell history. A second `route --down | apply` put traffic back on the first cut, the alarm system's role could not reroute, and nothing could be planned.
Unless a figure is given, the alternatives below are arguments, and were not built.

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
| `route --down` labels the links that it avoids. | The plans alone cannot tell a forgotten cut from a repair. |

## Keeping room is one more link

What must hold is that all which outlasts the start fits the links that it will then have. That is a sum over edges against a capacity, which is what escrow does.
So each link that gains a path gets a **forecast**: a second link of the same capacity, classes and steward. Stewards, ledgers and the policy did not change for it.

Holding real quota of the detour was the obvious design. It would refuse a one-minute call at 22:00 for the sake of a film that moves at 02:00, and the film for the call.

No reservation lies on a forecast. An edge keeps quota of it as it keeps a standby, so it is never overdrawn, and no log, check-in or fence has to know.
Charging reservations to it would have made every edge overdrawn at the moment of planning. The price is that a clean stop gives the room back until the edge returns.

A forecast outlasts its time by 3 s, or an edge that heard first would admit into the room of one that had yet to move.
The first of several classes is counted but never refused a renewal. Refusing it would end a call that an unplanned cut would have kept.

Chaos fills a forecast to the brim, crashes a node, and demands that all moves. Five seeds in some 800 runs stranded something, all above 99% full:

| Cause | Now |
| --- | --- |
| The last class did not wait for a link, so a deputy's edges were never called back to the root. This is inferred: two seeds passed once it did. | Every class waits. |
| A stream that flowed on a link was new to a limit. The move asked every share for the larger amount, and was declined. | A move knows its least need of each share, and claims such streams of a limit. |
| A lesser member raised a stream, which then no longer used up its edge's standby. The standby grew, and took the last 14 kbps. | That growth is weighed too. |
| Of a split link, the root could not gather the last 0.7%. | Such a link's forecast is 97% of it. A margin on every link would refuse exact fits. |

It also found room kept for nobody. A forecast had taken the number of a removed one, whose last advice was that it was full. An edge now forgets that advice.
The check at first demanded that the very limit which a rejection names be nearly full. The policy can name a limit while its link is what is full, so any bound of that link counts.

### What a longer sweep found

**A standby took the room of a move.** In four seeds of 6f9f70dc (7022797, 7025401, 7027235, 7041137), one reservation was stranded for a link that was to be over 99% full.
Each had an edge whose standby on the forecast was short, by 14 to 126 kbps, as it is once a more important class has spent it. That edge kept its whole standby on the link itself, so the last move did not fit.
All four pass if a class may spend only its own band's standby of a forecast. That is now the rule.

These were traced later. Each fix has a test that failed without it.

| What was seen | Cause | Now |
| --- | --- | --- |
| `KEPT` just after an outage was planned, in 18 of 152,000 seeds | A number's count of reuses rises when its link is forgotten, and not when the next takes it. So a steward that was one plan behind took the request for its own empty link, and called that full. Naming the count in each line, our first guess, would not have helped. | It gives no advice on a forgotten number. |
| `KEPT` just after a forecast had ended | The steward heard first, and said that it was draining. | It does not say so of a forecast. |
| The first again (04e4f15c 8043929) | The number had deputies. We infer that their portions were still those of no capacity. | A forecast takes no such number. |
| A stranding (b927d705 8022768) | A move needed 1,923 kbps, had 128 as its class's standby, and asked for no less than 1,923 of the 1,847 that were free. | It asks for the rest. |
| A needless refusal (6f9f70dc 7076727) | The leader and the edge that knew who was to give way were one process, which crashed. The new choice left room for a session that had been refused. | The boot mark has the choice, unless over 32 sizes have yet to go. |
| The same (92772400 7106169) | An edge took 5 s to restart, so the choice was made without its sessions, and then with them. | It stays. Waiting would let a dead edge hold a lowered link over its capacity. |
| The same (48907983 8058592) | A clean stop took 5 s, and a session lapsed meanwhile. Both backups' last receipts had overtaken earlier ones, which the edge then believed. | It asks again at once. |
| A refused session renewed (cbd8d03e 8028299) | A new leader's first statement was overtaken, and passed for fresh once the exchange had restarted. It had no relief. | No line ends a relief while its link drains. |

## Classes move in turn

Each class used to ask for quota one refill after the one before. An edge that heard 100 ms late lost its room to another's television.

A fixed wait of 400 ms is three lines, but every cut would pay it, three classes would get 200 ms each, and a slow edge that answers would still lose.
So an edge with a lesser class to move asks the roots of the links that it needs. Each calls the roll, and gives a class its turn once every edge has answered, has the plan, and has moved what comes before or been told that it does not fit.
The roll call is what covers `link-down`, which has no version to compare. Before `finish-upgrade` nobody answers, which leaves the fixed wait.

Giving way already kept a link from lesser classes. Keeping it from the same class took one flag in the census and one rank in the relief.
The flag at first lapsed for 10 ms of each second, whenever the edge asked again, so it now stands until the quota has come.

## What a reroute takes

`benchmarks/reroute` runs 400 edges with 2,000 links as real processes on one machine of 32 cores. Taking a core router out, or putting it back, changes every edge's paths and moves 950,000 reservations. Eight edges have a core each, and are timed.

| Each row adds to the one before | Reroutes | Every edge has the paths, ms | Admits in that second, p99 in ms |
| --- | --- | --- | --- |
| 358887b9 | 6 | 581 to 1,278 | 22 to 168 |
| Timed edges are pinned from their start, and the command runs elsewhere | 6 | 543 to 1,008 | 63 to 154 |
| The local cluster fetches the new plan from one node | 18 | 499 to 1,202 | 1.9 to 14.4 |
| Edges send their neighbours no plan unasked | 12 | 456 to 753 | 1.6 to 5.8 |

The changes were measured as patches to that commit. One more run of the last row could not start, on a starved host.

The cause lay in the local cluster, which `headroom up` uses too. It asked every node that named a new version for the whole plan as JSON, so each edge encoded it on its one core, and the timing process decoded hundreds.
We had suspected the moves, the collector and the shared cores. But the stalls stayed with 9 reservations an edge, with a far larger heap, and with all but 32 edges paused, and they grew with the plan.
Each edge also sent the 50 kB change to its neighbours, who believe only steward machines, and so decoded and dropped it.

Single admits still take 20 to 58 ms, also with a larger heap. With no reroute, and 400 busy loops on the other cores, they take 22 to 40 ms, so one machine cannot tell how much of that is Headroom's.

The inventory is 7.8 kB of a plan of 156, and routing the cut takes about 20 ms. At 10,000 edges that is 176 kB of 4.1 MB, and 0.9 s on a busy machine. No such fleet was run.

## Two limits that stay

**A cut can send more traffic onto a link than it holds.** Headroom moves no packets, and an admit ends only by release or expiry, so no fix exists within the promises. A planned outage avoids it.

**One `protect` list is wrong for a second cut.** A topology does not say how the network reroutes. An inventory does.
