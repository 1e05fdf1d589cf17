# A short partition under large batches stopped both copies on tight disks

**Found by** a model tester, with `short-cut-wedges-copies.py`.

**How it showed.** Three edges on 32 MiB each renewed 4,000 reservations in batches of 1,000, and were cut off for 6 s. Their logs grew from 6.1 to 8.2 MB and stayed so, and some renewals were refused.
Both copies of one edge stopped, and its lost disk took 100 admits that were made long after the heal.

## Causes and fixes

1. **A cut left many gaps in a copy.** Whenever the tail dropped an absent backup's next frame, its stream began again at a base, and sent a window of it. The connection delivered all these starts after the heal, and a copy frees nothing before a trim.
   A build that printed them showed up to five gaps for one cut, and a copy of 9.7 MB for a log of under 6.1. A stream now begins at a base only for a backup that is not absent, or once the log is closed (`backup/shipper.go`).
2. **Callers outran the compaction.** Silent backups hold back its own frames, and a caller's frame took at most 256 KiB of it, or 32 KiB of events.
   Where space is tight, such a frame now restates eight times its size, up to 2 MiB, and events take all of that which their room allows (`edge/compaction.go`, `edge/space.go`).
3. **A trim left up to a seventh of a copy's part dead,** since it frees only whole segments. A copy's new segments are now at most a fortieth of an equal part, or 128 KiB (`wal/neighbours.go`). Nothing changes for parts of 160 MiB or more.
   At a thirty-second, the two end segments and the pieces' headers could together pass the sixteenth that the test allows, and it failed about one run in seven on a busy machine.

| Build | Runs of the script that held |
|---|---|
| Larger slices of events alone | 0 of 1 |
| The second fix, with a limit of 1 MiB | 4 of 6 |
| The second and third | 3 of 5 |
| All three | 5 of 5, with no refusal. In a sixth that printed, each gap was followed by a trim, and the longest copy at one was 7.3 MB. |

**A wrong guess.** Letting a pressed compaction ignore its backups' pace held in 8 runs of 8, but copies still took up to 9.8 MB, and new admits would queue behind it on a slow line.

## Cost

On a tight disk, a large batch's frame is longer during a compaction, so it takes longer to write and to reach the backups. That was not measured on a slow line.
A backup whose receipts are lost, and that has missed frames, gets no more until it is heard.

A copy still needs one more base for each refill that a further cut interrupts. It can then stop, as any copy without room does.

## Tests

Each was seen to fail without the fixes: `TestACutLeavesOneGapInACopy`, `TestALogKeepsToItsPartUnderLargeBatches` and `TestATrimLeavesACopyLittleThatIsDead`. The second replaces the test of the known issue.
