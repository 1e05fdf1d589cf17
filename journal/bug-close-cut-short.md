# A close that is cut short fences the quota (open)

Found by model testers, in ../shared/bugs: `disk/full-disk-restart` and `backups/kill-during-close-is-fenced`.

## How it shows, and why

An edge is stopped while its disk is full or stalled, and starts again in the same boot. It has no proof, where a plain kill would cost nothing.
A closing run ships frames before they are synced, so `Trail.Insist` makes the boot mark accept only the last frame handed
to the disk. That frame is never saved, and a log with every acknowledged record is contradicted. The error is on the safe side.

## What was tried, and why it is left out

A fourth kind of evidence, `Interrupted`, marked the ends from the last synced frame on. A start that found one began a new run
with the proof of a closed log. Both cases held with it, in one run each.

Such a log lacks nothing acknowledged. But it can lack something shipped, and by reading it is then trusted:

1. The closing run ships its unsynced frames and its close record to backup A alone, and dies.
2. It starts again while A is silent. Backup B has no more than the log, and `Machine.VouchAt` goes on 250 ms after B's answer.
3. The run checks in and admits, while A holds a closed log of the same incarnation, with other records, that a new folder may inherit.

The stewards' compare-and-swap may well keep those two apart. But the argument for that is about runs that begin from one log, and these begin from two.
Also, `Interrupted` was no objection, so a trusted disk whose plan log is contradicted gained a proof that it does not have today.
`TestTheMarkAcceptsJustWhatACrashCanLeave` failed with the change, on just this point, and stays as it is.

## What to try next

- Let such a start be vouched for only when every backup of the closing run has said that it has no more than the log. That must
  be in the run's record, so that it survives a second crash, and it needs a way out when a backup is dead.
- Insist only when a frame is really shipped unsynced. That alone mends a cluster of one, but not the cases with three edges.

`TestKnownIssueAStopOnFullDisksIsFenced` shows the bug, and is expected to fail.
