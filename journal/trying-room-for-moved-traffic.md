# Trying the room for moved traffic

A model tester tried three fixes: [the room for moved traffic](room-for-moved-traffic.md), that only somebody's word ends an outage, and that `attest all` gives up no backup.

## What was run

A script drove three edges and three steward machines through random cuts, repairs, kills, power losses and partitions. After each step an edge booked all that it could, and the script added up the real traffic on the real routes. Thirteen runs of two minutes had 953 steps. The last eight had the fix below.

| Runs | Outcome |
| --- | --- |
| Outages, `apply` and `protect` lists, with trusted and untrusted disks, and two with classes (eleven) | No link was overbooked. Once all was mended, only fences and their room were withheld. |
| 0.9.0 and this release mixed, at feature version 8 (two) | Others book the room of stranded traffic, up to 1,200 Mbps of 1,000. That part of the fix begins at `finish-upgrade`. No command failed. |

A pair's stranded film kept its room through a takeover, on both kinds of disk, and its release freed that. In 28 rounds of overlapping `link-down` and `link-up` commands beside restarts, half of them with mixed releases, the last word always decided the outage. The earlier scripts for `attest all`, a refounding and two `apply` commands held. Groups, class limits and lost disks were not in the random runs.

## Finds

- [A grant just before a reroute had no room](bugs/a-grant-just-before-a-reroute-had-no-room.md). It was known, and is fixed.
- [A renumbered port kept its alarm](bugs/a-renumbered-port-kept-its-alarm.md). The new rule had caused that, and it is fixed.

### Stranded before the upgrade

At feature version 8 a detour ends once its edge has the plan. After `finish-upgrade` the edge counts what it has stranded, but the plan has no copy. The edge was then killed and the steward restarted, and another edge booked 450 Mbps more of a link of 1,000 that carried 1,200. It booked none if the upgrade came before the cut.

This was [fixed later](bugs/the-upgrade-forgot-what-was-stranded.md), and no fix was built then. To refuse `finish-upgrade` while anything is stranded would keep the cluster at version 8, where the same room is lost with no fault at all. To keep the detour at version 8 misses whatever 0.9.0 has stranded. A whole fix has the edge report its former routes.

## Two seeds

Neither replays on today's code.

- **785000184, `leaked`.** A link was declared down and up, and 8 s later an edge lost power. Its new fence followed the `protect` list, although that incarnation had heard both words. The build's symbols show that it predates the rule that a fence follows only if its edge may have missed the change. `TestAFenceDoesNotFollowACutThatItsEdgeHadLeftBehind` is that case.
- **5001022, `lost`.** Nothing was lost. An edge restarted with version 63, which had a class limit that version 64 had lifted. Its steward's statements had no line for that limit, so the edge saw use under it and no quota, and called the reservation unconfirmed. A repeat got `CATCHING_UP`, which says that an earlier attempt may be live, for the moment until the plan came. `standInForLimitsAfter` covers a limit that the books have yet to get, and not one that they have dropped. It is not fixed, and was not repeated on real processes.

A new seed, 79000185, fails as `over-granted` with and without this work. An edge's trusted disk is rolled back in place, and the edge then goes on alone. It was not looked into.

## Second reading

| Test or checker | Verdict |
| --- | --- |
| `TestAPlannedOutageStrandsNothing…` allows one request too many | The old one was wrong. 0.9.0 fails it in 15 of 60 runs with more seeds, each by one request, and its manual allows that. The new one also bounds the excess. |
| `TestADrainedLinksNumber…` drops two version numbers | The old one was wrong, since a second plan now follows at a time of its own. It still demands that each change is made, and checks the links' numbers. |
| `TestAnApplySparesNoEdge…` is deleted | Its function is gone, and every edge now gets a detour, which is stricter. |
| `…HoldsNothingOfALink…`, `…HoldsNoLinkOnWhich…`, `…HoldsWhatWasGivenUp…`, `…ThatCannotFitBlocks…` | The old ones demanded admits beyond the real link's capacity. The new ones demand both that what fits is admitted and that the rest is not. |
| `…NeitherOvertake…` | It counts the stranded as use, which allows more refusals for the same reason. It gains a check of overbooking. |
| The excuse in `check/traffic.go` | It is taken out. The checker still does not judge `protect` lists, modified reservations, or those from before `finish-upgrade`. |
| The test of `attest` | It is stricter. |
| The planted bug "a later process counts only…" | A story catches it in place of chaos. That is as strict for this bug, but chaos now meets its kind less often. |
| The rolling upgrade | One refusal had been loosened to the word "release". It now has to name the feature version. The checks of the journal moved to the upgrade from 0.8.0, where they belong. |
| The node that was upgraded too soon | The old one demanded that this release join 0.8.0, which it no longer promises. The new one demands the refusal, the way back and the way forward. |
| `-parallel` for the doors | No test's limit, timing or workload changed, and the cause was measured. CI no longer meets a disk that slow by accident. |
