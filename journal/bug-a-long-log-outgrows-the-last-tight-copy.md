# A log that grew beside a roomy backup outgrew the tight one

**Found by** a model tester, with `roomy-backup-dies-beside-a-long-log.py`.

**How it showed.** One backup was roomy and one was tight, and both kept up through 70,000 renewals. The roomy one died. The other's copy stopped within 100,000 more, and a lost disk then took 100 of 100 admits, although the reservations fit its disk.

## Causes and fixes

One roomy backup lifts the [allowance](bug-uneven-regions-wedge-copies.md), so the log can be near it when that backup dies.

1. **The edge waited.** It held back a compaction that would not fit, until the log had passed the allowance and the compaction fitted even less.
   Once a growing log leaves room for no more than the tables, it is now compacted at once and without events (`cornered`, in `edge/allowance.go`). An idle edge still drops none.
2. **The copy stopped short of its trim,** with twice the room that it needed free, but kept for quiet logs. If a trim is among its waiting frames, it now gets an advance from that room (`wal/advance.go`).
   All frames up to the trim must fit, and the trim must free as much. The advance is then deleted before later frames can take it.

The script lost the admits with 60,000, 75,000 and 88,000 renewals in its middle phase, and now restores 100 of 100 with each.

**Weighed, and not built.** Keeping to the tighter backup at all times would let one small disk cost events in plain use. Erasing the last running copy so that it can begin again [has lost data](bug-stopped-copy-erased-too-soon.md).

**Cost.** If the roomy backup is away while the tight copy is that full, one new event can take all the old ones off the disk until the next compaction. They can still be read until a restart.
The quiet logs lack part of their room while an advance lasts, and for longer if something else fills the disk in that moment.

**What is left.** A copy stops if the tables fit neither its allowance nor the disk's free space, and now does so up to one base sooner. So does one whose trim comes more than 2 s after its room ran out.
A copy that has stopped, as a tight one in time does beside a roomy one, begins again only once another backup has all that it holds.
`TestKnownIssueACopyThatHadStoppedStaysSoOnceTheOtherBackupDies` shows that. So does the script with 94,000 renewals, where the tight copy runs out of room before the death, and the admits are still lost.
`status` still showed that copy as caught up 2 s after those renewals.

**Tests.** Each was seen to fail with its rule taken out: `TestALogThatGrewBesideARoomyBackupIsCompactedWithinTheTightOnesAllowance`, `TestAFullCopyReachesAWaitingTrimAndGivesTheRoomBack`, `TestACopyTakesNoAdvanceThatWouldNotReachItsTrim` and `TestACopyTakesNoAdvanceThatItsTrimWouldNotFree`.
