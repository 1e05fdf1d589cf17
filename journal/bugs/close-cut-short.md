# A close that was cut short fenced the quota

Found by model testers, in their own cases: `disk/full-disk-restart` and `backups/kill-during-close-is-fenced`.

## How it showed, and why

An edge was stopped while its disk was full or stalled, and started again in the same boot. It had no proof, where a plain kill would have cost nothing.
A closing run ships frames before they are synced, so that a dead disk can be replaced without a fence. `Trail.Insist` therefore makes the boot mark accept only
the last frame handed to the disk. That frame was never saved, and a log with every acknowledged record was contradicted.

## The first attempt, which was taken out

A fourth kind of evidence marked the ends from the last synced frame on, and a start that found one went on from that shorter log. Both cases held. But:

1. The closing run ships its unsynced frames and its close record to backup A alone, and dies.
2. It starts again while A is silent, and B vouches for it.
3. It admits, while A holds a closed log of the same incarnation, with other records, that a new folder may inherit.

We then meant to make such a start wait for every backup. That needs a new field in the run's record, and a way out when a backup is dead.

## The fix

The trouble in all that is that there are two logs. So now there is one: a frame that may leave before its sync is first put into the boot mark, and stays there
until the disk has it (`recovery/unsynced.go`). The next process follows the digests from the end of its log through those frames. If that leads to the end that
the mark insists on, it writes them again, and is judged as if the disk had kept them. No verdict or rule is new, and `TestTheMarkAcceptsJustWhatACrashCanLeave` is unchanged.

- The frames count as in flight, so no answer, return or offer rests on them before they are synced. They stay in the mark through any number of starts that save nothing.
- A copied folder is not completed. It stops counting as a copy at its first sync, and that must be the sync of its verdict.
- An older disk is not completed either, since no frame in the mark follows its end.

The simulator excused every edge that ended in mid-close. It now does so only if the boot mark is lost before those frames are synced.

## Cost, and what is left

The mark, which is in memory, holds up to 4 MiB more during a close. Frames past that are not kept, and a log that lacks one is contradicted as before. That takes
a disk that saves nothing while the close refills a backup with over 4 MiB. A reboot loses the mark, and so costs what a power loss in mid-close does.
In both cases the start still inherits the closed log if a backup has it.

## Tests

In `rig/cut_short_close_test.go`, `TestAStopOnFullDisksCostsNothing` and `TestAStartGoesOnFromAllThatACutShortCloseShipped` fail without the fix. The second is the history above.
`TestAnOlderDiskIsNotCompletedFromTheBootMark` guards the other side.

## The two remainders

A close on a dead disk that refilled a wiped backup with 10 MB was tried in the simulator. The next start took the closed log from a backup, with all 150,000 reservations and no doubt. So the limit of 4 MiB costs a fence only if no backup has the close either.

`TestKnownIssueACloseThatNoDiskHasIsLostAtAReboot` has no fix. In one history the edge stops cleanly, no disk or peer takes a byte of that, and the machine reboots. In the other its disk is cloned at its last sync, and the original runs on.
The new process finds the same disk, the same peers and no boot mark in both, and in the second it must doubt.
