# An upgraded edge dropped every event, with most of its disk free

**Found by** a model tester of [a fix for uneven regions](uneven-regions-wedge-copies.md), which brought it in, with `upgrade-drops-all-events.py`. No release has it.

**How it showed.** An edge of cadb773 held 20,000 reservations on 32 MiB. After an upgrade and a clean restart it listed 0 of 20,000 events, with 72% of the disk free. A change of regions and a kill lost over 4,200 of 10,000.

**Cause.** That fix made the edge plan for a smaller part of its disk. Events get what the reservations leave of the part, so the next compaction dropped saved ones.

**Fix.** Commit 7db0eb0a is undone. The script keeps every event, in both of its modes.

**Cost.** Uneven regions could stop copies on tight disks again, until [another fix](uneven-regions-wedge-copies.md). A small disk admits as much as it did before that commit.

**Tests.** `TestAnEdgePlansForTheRoomThatQuietCopiesLeave` fails with the commit in place. The commit's own two tests went with it, and the three that it changed are as they were.
