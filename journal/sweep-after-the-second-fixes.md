# Fresh seeds after the checks of the copies

Chaos ran 27,729 fresh seeds on 9ebe14e, from 72000000, and four failed. A seed replays only on that build.

| Seed | Violation | What it was |
| --- | --- | --- |
| 72016800, 72020003 | `copy-erased` | A real bug, now fixed: [old word of a forfeit](bugs/old-word-of-a-forfeit.md). Both pass with the fix. |
| 72000639 | `revived` | A trusted disk was wiped, and then put back to an image that ended exactly where its backup's copy and its steward's mark did. That is the known issue of a trusted disk that is put back unheard. Chaos means to stay clear of it, and took the backup for a witness. The image had been taken between a frame's sync and that of the log's tip, so it held one frame more than its node counted as saved. Our first guess, that the run in between had thrown the count off, was wrong. |
| 72021058 | `bad-merge` | The checker wanted an id restored that a later incarnation had released, with the answer `ok`. The edge was right. An operator had ended that incarnation's fence, which clears the checker's record of the release. |

A second sweep ran 27,842 seeds on 269f436, from 73000000. Only seed 73009982 failed, as `stuck`: a caller was refused for 10 s although the check saw room. Another edge really held 35.5 of the link's 40 Mbps throughout, for a Reserve with a ttl of 10 s that it took
just before every process was restarted. So `LINK_FULL` was right, and the check had not counted that reservation, because it was never answered.

The last three were faults of the harness. Each seed passes on its own build once these changes are made to it, and each test fails without it.

| Seed | The change | Test |
| --- | --- | --- |
| 72000639 | Marks and images are ordered by the frames on the disk, and not by what the node has reported. | `TestABackupIsNoWitnessAgainstAnImageThatHasAllOfItsCopy` |
| 72021058 | A record that is torn down remembers whether its incarnation may have changed the id. One that was only read excuses nothing. | `TestAnEndedFenceHidesOnlyWhatItsIncarnationChanged` |
| 73009982 | Every edge is listed before callers are timed, which settles what came of each lost answer. Counting whatever might be live would have excused real refusals. | `TestACallerIsOwedNoRoomThatAnUnansweredReserveHolds` |
