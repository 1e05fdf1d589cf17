# Seven is the lowest version that runs

**Problem.** Release 0.8.0 ran at feature versions 5, 6 and 7. Nearly ninety places in over fifty files asked which, chaos split its upgrade seeds between them, and the checker had excuses for the older two.
Version 8 would have added a fourth. But the folders of every release must still open, and a whole cluster may be stopped with its members at different entries, and with a change of the plan half spread.

## What an older folder lacks

| Version 7 has | Where a converted cluster gets it |
| --- | --- |
| A secret for each steward | The first leader draws one, as it did after `finish-upgrade`. |
| A key for each edge's copies that no backup has | Each edge withdraws its old key, restates its log and lists a new one. In the simulator, with hops of 1 ms, all four edges of a folder of 0.7.0 had done so 650 ms after their start. |
| The links' names in the books | The leader adopts the plan again. See below. |
| Checksums and prior streams in the volumes' labels, times of forfeits, the generation of an edge's home | Nowhere. Each is absent in the old data, and its readers already took that for "not known". |

A node that was killed just after it had saved the plan of `finish-upgrade` has always started in this state. So the edges needed no new code.

## The plan

| Option | Outcome |
| --- | --- |
| Rewrite the version in each stored plan | The plan's digest changes. Copies are in the node's folder, its log, the cluster's folder, and the Arbiter's books and entries, where an order may wait to be obeyed. Missing one brings version 6 back. |
| Make it a new version of the plan, as `finish-upgrade` does | Nodes stop at different versions, so one rank would name two plans. |
| Have the Arbiter order that change by itself | The nodes would run below 7 until then, which needs every gate. |
| **Leave the bytes, and read anything below 7 as 7** (chosen) | No digest moves. The plan states 5 or 6 until the operator's `finish-upgrade` takes it to 8. |

The price is that 0.8.0 reads the same plan as 6, so the two releases must not meet while it says so. Three things see to that.

1. A node with such a plan offers only version 8 of the peer protocol.
2. Before its first start it waits, with its folder untouched, until most members of its home answer in that protocol. This is [the wait](migration.md#waiting) that older folders already had. A node that is its home's only member asks up to three other nodes instead.
3. While it runs with such a plan, its stamp has a format that earlier releases refuse. That also tells later starts not to wait, so a crash while cut off costs nothing more.

I first meant to put a file of its own in the folder. But a node folder keeps the plan that it was made with, so an edge that loses its disk in a cluster at 7 starts with a plan of 6, and must still be able to go back to 0.8.0.
The stamp is rewritten as the node runs, so the bar lifts within a second of a newer plan. For the same reason an empty folder does not wait: its home may have no majority left, and `refound` needs the node to answer.

## The books

Two rules of the ledger differ below 7, both about forfeits. I meant to replay the old entries in `migrate` and restate the open ones, as for CBOR.
That is right only if every replica converts. A replica that comes back on an old disk, in a cluster that finished its upgrade on 0.8.0, is sent the old entries unconverted, and would apply them by the wrong rules.

So those two rules stay, under one predicate, and no replica's log is touched. The books convert at one entry for all: the leader adopts the plan that they already have, which the ledger accepts only while it is below 7.
No earlier release proposes such an entry, so the rule changes nothing for their logs.

## What it found

An edge of f8b4096 whose order to end its fences was still waiting was converted as settled. From version 7 a settled edge takes a refounding's fence for harmless, so its listings no longer said that they might be incomplete.
The test of that folder had only ever run at version 5. The conversion now leaves such an edge unsettled.

## What it costs

- A cluster below 7 upgrades by a full stop, or by way of `finish-upgrade` on 0.8.0.
- An edge that loses its disk in mid-upgrade, and whose folder was made below 7, reaches only nodes of this release until it has a newer plan.
- Each start of a node whose folder was made below 7 reads the plan's log once more. That was not timed.
- Chaos no longer meets a key that backups have had. The folders in `internal/lab/sim/upgrade` cover its replacement, with a crash at each step.

**Tests.** `TestTheFoldersOfEachFeatureVersionOpenWhole`, `TestAConvertedClusterGetsWhatVersion7NeedsWithoutAnOperator`, `TestCopiesAreGoodAtEachStepFromAKeyThatBackupsHad`, and on real processes `TestAFolderIsNotConvertedBeforeItsHomeIsUpgraded`.

## What a tester found

A model tester built all seven releases, and ran them as processes with TLS, in a network namespace. Each power loss was a kill and the loss of the boot mark, so no unsynced write was dropped.

| Tried | Outcome |
| --- | --- |
| Full stops from each release, and from chains of two and three. They mixed steward machines, tenants, fences, 40,000 events, dead nodes and clusters of two. | Every reservation, event and cursor was kept, through `finish-upgrade`, `apply`, a new token and a wiped disk. No link was overbooked. |
| Fourteen kills or power losses during the first start. A put-back to a folder of version 6 or earlier, before and after `finish-upgrade`. An operator who rolls an older cluster although its nodes wait. | The same. Each earlier release that was tried on a converted folder exited, and left it whole. |
| Rolls from 0.8.0 under load, back, and forward again. After each step came a random kill, power loss, wipe, pause, `link-down`, `apply`, token or `fence end`, with either release's program. | Nothing was lost or revived outside a break's tail. One state file served the exports of both releases by turns, and missed no admit. |
| In a mixed cluster: a new CA, a new edge, `retire`, `put-back`, `refound`, and each feature of version 8. | The features were refused with their remedy, but for the first row below. Every node then went back to 0.8.0. |
| A full link in a mixed cluster with a `max_ttl` of 3 s, under restarts and pauses of 9 s | It held 20 of its 20 reservations and never more, and a paused edge's quota came back. |
| A break on a link without room for all, with seven mixes of the releases | All of the first class renewed each time. Of 40 sessions, 20 renewed under a steward of 0.8.0 and 25 under one of this release. |
| One state file for NATS, from 0.7.0 or by turns with 0.8.0, with kills | The stream had as many messages as the edges had events. |
| Records of `bench` from five releases | The judge read each. |

| Fault | What was done |
| --- | --- |
| `outage add` through a node of 0.8.0 said only "404 Not Found". | It names the node and the remedy. |
| A wiped node with a folder from before version 7 meets no node of 0.8.0, and cannot go back until it has met one of this release. Its log said that the upgrade had been finished. | The log and the manual now say to use `cert issue`. The node cannot tell a cluster at 7 from one at 6 when it dials, since 0.8.0 picks version 7 in both. |
| After `finish-upgrade`, no command, gateway or export of 0.8.0 starts with `--dir`. The steps of the upgrade did not mention them. | The steps and the changelog do. |
| After a stop of 10 s and a conversion from 36f29d99, expired reservations kept their room for 10 to 14 s. From 0.7.0 it was 0 to 2 s. | The manual says so. It errs on the safe side. |
| The edges' tests and the upgrade's passed without the rule for a run that has no date, and without the short form of a Modify's mark. A run of 0.8.0 at version 5 that goes on by its boot mark still needs both. | A new archive has boot marks, and a test for each fails without its rule. |
| The stories of a stolen key no longer ran at version 7. | They do again. |

The checker lost only excuses, so it is stricter. The model of founding keeps its variant `MIXED`, since a converted folder can hold what a founder of version 5 began.
`EndFencesRequest.keep_restored` is still set, because an edge from before 0.7.0 would drop its reservations without it.
