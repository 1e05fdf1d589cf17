# Edges planned for more than their backups could hold

**Found by** a model tester, with `uneven-regions-wedge-copies.py`.

**How it showed.** Five edges in regions of three and two had disks of 32 MiB. The three admitted 8,000 reservations each and renewed them, with no fault and no refusal. All six of their copies stopped, and after a lost disk none of the last 100 admits came back.

**Cause.** An edge sized its log and its events by its own disk, and took the room that the quiet copies there left. Its backups held more logs, and busier ones.

**Fix.** An edge plans for three quarters of an equal part, counting the logs on its own disk or at its most crowded backup, whichever are more (`wal/neighbours.go`). The plan gives that number, so no message or stored format has changed.
No log makes spares beyond an equal part. A copy that waits may still grow past it, and nothing new is ever erased.

The edge's limit alone was not enough. In 4 of 30 seeds, the spares of the first copies left the last one short, since a log gives up only whole segments.

The script now restores 100 of 100. Seven edges in regions of five and two, and three in a region each, admitted until they were refused and then renewed. No copy ran out of room, and no renewal was refused.
An edge that came from cadb773 with twice its new limit renewed all of its 36,000, and did so again after a disk swap.

## What else was weighed

- Limiting only the events would refuse nothing new, but two edges with 30,000 reservations each would still stop their copies.
- Backups could tell an edge their room. That would also cover unequal disks, but needs a new message.
- Erasing one of two copies that stopped together [has lost data](bug-stopped-copy-erased-too-soon.md).

## Cost

A small disk admits less, and refuses while much of it is free. On 32 MiB, one of three edges admits 18,200, where it admitted 38,000 alone or 24,000 beside two busy ones. With six logs at a backup it admits 8,300. A cluster of one is as before.
The scripts for [quiet](bug-quiet-copies-block-each-other.md) and [erased](bug-erased-copies-keep-their-space.md) copies ask for more than that, so their last admits are now refused. With 8,000 and 16,000 in place of 9,200 and 20,000, both restore 100 of 100.

## What is left

Copies can still stop on a backup whose disk is smaller than the edge's or holds other files, and copies that stop together still wait for space.
A log also keeps the space that it took before an upgrade, or before its backups got more logs: `TestKnownIssueALogThatHasGrownKeepsItsSizeWhenItsBackupsGetMoreLogs`.
Shrinking every log to its part would shrink it too when [something else fills the disk](bug-spares-given-to-nobody.md).

## Tests

`TestAllThatEdgesPlanForFitsABackupsEqualDisk` fails on all 30 seeds without the fix.
`TestAnEdgePlansForLessThanItsCopyGetsOnAnEqualDisk` and `TestAnEdgeGetsItsPartFromTheSparesOfACopy` now expect the smaller part. The second still fails if no spares are given up.
