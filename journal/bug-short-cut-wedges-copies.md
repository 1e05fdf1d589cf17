# A short partition under large batches stops both copies on tight disks

**Found by** a model tester, with `short-cut-wedges-copies.py`.

**How it showed.** Three edges on 32 MiB each renewed 4,000 reservations in batches of 1,000, and were cut off for 6 s. Their logs grew from 6.1 to 8.2 MB and stayed so, and some renewals were refused.
Both copies of one edge stopped, and its lost disk took 100 admits that were made long after the heal.

**Cause.** Silent backups hold back a compaction's own frames (`edge/compaction.go`), and events get only 32 KiB of a caller's frame (`edge/space.go`). The callers outrun the compaction, the log takes segments past its part, and the edge then plans for all that it owns.
That is not all of it, since copies also stopped beside logs that had kept to their parts. The likely reason, which was not checked, is that a copy that has missed frames needs room for a new base beside its old ones.

**Not fixed.** These were tried. Each also lets events take all of a slice that their room allows.

| Attempt | Runs of the script that held | Why it was dropped |
|---|---|---|
| Nothing more | 0 of 1 | The copies still stop. |
| A caller's frame restates eight times its size | 0 of 2, or 2 of 3 with a limit of 1 MiB | The logs kept to their parts and no renewal was refused, but the copies still stop. |
| A compaction that is pressed for space ignores its backups' pace | 5 of 5, with no refusal | In the simulator the log still outgrew its part, with batches of 500. On a slow line, new admits would queue behind such a compaction, and a lost disk would take them. That cost was not measured. |

The last is the most promising: it adds `e.pressed()` as an alternative to the check for congestion in `ownFrameAt`. The unchanged code also held in one run, though it refused renewals.

**Test.** `TestKnownIssueALogOutgrowsItsPartUnderLargeBatches` shows the growth, which needs no partition in the simulator. `TestKnownIssueAdmitsThatNoBackupHasRoomForGoWithTheDisk` shows the loss.
