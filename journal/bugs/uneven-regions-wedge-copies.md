# Edges planned for more than their backups could hold

**Found by** a model tester, with `uneven-regions-wedge-copies.py`.

**How it showed.** Five edges in regions of three and two had disks of 32 MiB. The three admitted 8,000 reservations each and renewed them, with no fault and no refusal. All six of their copies stopped, and after a lost disk none of the last 100 admits came back.

**Cause.** An edge sized its log and its events by its own disk, and took the room that the quiet copies there left. Its backups held more logs, and busier ones.

## Fix

A backup with a tight disk sends an `Allowance` ahead of each receipt: what the other logs' claims leave for that copy (`backup/allowance.go`).
If every backup names one, the edge compacts so that its log stays within three quarters of the largest, and its oldest events give way if they must (`edge/allowance.go`).

- It refuses no call for a backup's sake, and its reserve is as before.
- One roomy backup lifts the limit. So does an allowance that the reservations alone do not fit. A copy that has stopped does not count.
- At most eight old events give way to each that the process has added, so a start drops none by itself.

The script restores 100 of 100. On the same disks every copy also kept up with edges that grew in turn, through two cuts and some restarts, and after an upgrade with 20,000 reservations each.

## What else was tried or weighed

- Commit 7db0eb0a had an edge plan for an equal part of its most crowded backup, however quiet the other logs there were. It [dropped events](upgrade-drops-all-events.md) and [made no reserve](upgraded-edge-gets-no-reserve.md), and was undone.
- Keeping every event for as long as all fitted twice into the whole allowance made compactions come sooner, and in one test kept fewer events.
- Refusing new ids by the allowance would let two small disks limit many edges, and would come too late for an edge that filled first.
- Erasing one of two copies that stopped together [has lost data](stopped-copy-erased-too-soon.md).

## Three bugs in the fix

A model tester of the change found them. The first showed with `backups-allowance-drops-every-event.py`. An edge that only admitted kept 1,600 of 79,000 events through a clean restart, although its copies were in no danger.
Three quarters of the allowance had become less than the reservations take twice, so the edge compacted a log with nothing to free, and had no room for events.
The limit is now never under that size. The script keeps all 79,000, and `TestALogThatOnlyGrowsKeepsItsEventsAtEveryAllowance` fails without the change.
An edge that renews while its reservations take nearly all of the allowance still gives up every event, which keeps its copies going.

The second was worse (`restart-compacts-and-stops-both-copies.py`). After a start no event gives way, so the same needless compaction restated all of them, and stopped both copies. A lost disk then took 100 of 100 admits.
A compaction for the copies' sake now begins only if it shortens the log, and does not itself take them past the allowance (`TestAStartCompactsNothingThatWouldOutgrowTheAllowance`).
Our first form also forbade it for a log that was past the allowance already, which then never shrank.

The third was a gap (`unheard-backup-lifts-the-allowance.py`). A backup that a new run had not heard counted as roomy, so the only running copy stopped.
One that is away no longer lifts the limit (`TestABackupThatIsAwayDoesNotLiftTheAllowance`). That change had [two bugs of its own](an-absent-backup-changed-the-allowance.md).

## Cost

Where all of an edge's backups are tight, its oldest events may not outlast a restart although its own disk has room, and it compacts more often.
Three edges with 20,000 reservations each kept 20,000 events through an upgrade and a restart, and about 8,900 after renewals and another. Before, those renewals stopped all six copies.

There is one new message. An earlier release ignores it, and logs a warning at most once a second while one of its backups is upgraded and tight.

## What is left

An edge still admits by its own disk. Five edges with 30,000 reservations each stopped their copies at two backups of 32 MiB, which the reservations alone do not fit.
`TestKnownIssueEdgesPlanForMoreThanFitsACrowdedBackupsEqualDisk` shows the stopped copy, and `TestKnownIssueAdmitsThatNoBackupHasRoomForGoWithTheDisk` the loss.

An edge that started while it was cut off knew no allowance, which [is fixed](a-start-in-a-cut-forgot-the-allowance.md).

## Tests

Each was seen to fail with its rule taken out: `TestALogKeepsToWhatItsRoomiestBackupAllows`, `TestEventsGiveWayOnlyWhereThatKeepsTheLastCopyGoing`, `TestAStartDropsNoSavedEventForABackupsSake` and `TestBusyCopiesCanAllSaveWhatTheyAreAllowed`.
