# The features of 0.9.0 together, judged by what callers saw

Each new feature had a tester of its own, but the last release's bugs lay between features. So a model tester that had written none of the code ran them all at once on real processes.
It recorded every call and event, and judged the record with a program that shares no code with Headroom or its audit.

## The runs

Six edges in three regions lay on two rings of 1 Gbps, with an inventory, two classes, three tenants and signed plans. There were none, three or five steward machines, and all, some or none of the disks were trusted.
Each node had its own boot id and stopwatch, which a reboot replaced. About 100 calls a second reserved, renewed, changed, released and read, and tried ids again after their ends. Links were full in every run.

A run had up to three spells of 30 to 45 s. In each, these overlapped at random: faults of single nodes, cuts, outages, `apply` (metrics, capacities, renames and limits) and `fence end`.
A spell also had a blackout of a region or of all, or the loss of most members' disks, or a part of a rolling upgrade. Afterwards the script gave only the commands that `status` named.

| | All runs | On the last build | Upgrades from 0.8.0 |
| --- | --- | --- | --- |
| Runs | 30 | 13 | 7 |
| Calls | 603,392 | 282,858 | 110,623 |
| Events | 251,126 | 124,890 | 64,501 |
| Power losses, counted by node | 670 | 336 | 145 |
| Lost disks | 95 | 45 | 18 |
| Cuts | 326 | 140 | 66 |
| Crashes, pauses, stops and clean reboots | 353 | 183 | 140 |
| Stewards refounded | 51 | 18 | 0 |

In an upgrade, nodes changed release by a stop, a reboot or a power loss, and about a quarter went back once. Six of the seven runs went on through `finish-upgrade` and took an inventory.
Three early runs, the seventh upgrade among them, ended after one spell because the script misread `status`. Planned outages and `link-down` were only in the last six runs.

## The promises

| Promise | How it was judged | Result |
| --- | --- | --- |
| No link or class limit is overbooked (1 and 4). | The sum of what was certainly live, at every instant. A lost tail counted until its expiry or `fence end`. | Held. |
| An admit ends only by release or expiry (2). | Each denial or earlier expiry needed a `fence end` of the dead edge, or a lost disk with no backup seen caught up since. | Held. Of such answers, 220 had the first cause and 143 the second. |
| An ended id stays dead. | Reads and repeats for 40 s. | Held, but for three answers after a release in a lost tail. |
| Events are exact. | A follower's record against a last reading of all, and both against the answers. | Held. |
| A tenant keeps to its own ids and its limit. | Three tenants used the same ids. | Held. |
| A trusted disk's power loss costs no fence. | Any fence or `data_loss` needed an earlier cause. | Held. |
| Outages outlast faults, and paths follow them. | After each spell, the list against the commands, the paths against `route --down`, and 6,820 answers against those paths. | Held. |
| Room is kept for a silent edge's detour. | 735 admits on a link that such an edge's traffic would cross. | **Broken seven times**, and fixed. |
| No node exits, and nothing hangs. | At the end `status` had to name no problem, and each edge had to book 94% of each path. | Held. |

The judge caught each of ten faults that were planted in a record: larger rates, a denied id, a shortened expiry, a revived id, a missing event, an early expiry, a drop with no order, another tenant's reservation, a wrong reason and a needless `data_loss`.

## What it found

**What was released on a link that a detour overfilled was booked again.** A dead edge's 522 Mbps took a link of 1 Gbps on which two others had 950 Mbps. They still admitted new sessions, at 139% of the link.
The leader had stopped granting, and had recalled the slack. But an edge keeps what a release frees until it next hears from its steward, so that a viewer can change channels. In the simulator, 90 viewers who did so kept 900 Mbps where 200 were left.

| Option | Outcome |
| --- | --- |
| Tell the edges that the link drains. | Not built. That also empties the urgent classes' standbys, refuses a flowing group's new members, and is carried into a refounding as a lowered capacity. |
| Advise a band of nothing. | Not built. An edge returns slack only just after an answer, and an atomic batch would still reuse what it frees. |
| A line says `Overfull` while the reported use and the detours exceed the link. The edge then takes no more, and hands back what is freed. | Chosen. The three runs that had shown the fault were repeated with their seeds, and had 329 such admits with none too many. |

A reroute can set that flag for a round trip, until the live edges have reported that they follow it. A second model tester measured that in the simulator, with a request each millisecond at a live edge and no silent one.
Where the new link ended 30% full, none was rejected. Where it ended 90% full, 24 or 25 were, with a `wait` too. Without the flag it was 23 to 25, so the cause is the room that is kept for the live edges' own quota. That is a known issue.

At first the flag was not saved, so an edge that crashed while it was cut off reused its releases again. The boot mark now has it, beside `Draining`. The model `detour` gained both rules afterwards. A class that has a standby can still use that.

**`status` said that running edges had not heard of a reroute**, and advised powering them up, while no steward had a leader. It went only by the stewards' word, and now takes the edge's own when there is no other.

**A command whose node lost power printed only `unexpected EOF`.** It now names the node's address, and says that the call may have taken effect.

One wrong guess: every lost disk made the other nodes log `tls: bad certificate` once. That comes at the moment of `cert issue`, also with 0.8.0, and we saw no harm from it.

## What was not judged

The machine was busy, so neither the 5 ms nor the 95% was judged. The disks were in memory, so a power loss dropped no unsynced write. All wall clocks were right.
A capacity or a limit that changed was held only to its highest value. The load had no groups, batches, gateways, Rx, exports, alarms or stolen keys.
