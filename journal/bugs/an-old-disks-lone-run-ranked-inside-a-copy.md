# The checker took an old disk's lone run for a part of a backup's copy

**Found by** chaos, at seed 340008910 on 6d1dc680, as `undone`. An edge went on alone and took a Release with sequence 24. It broke, and then admitted an `Ensure` with sequence 20.

**The product was right.** The trusted disk had been put back. A steward then showed that its log was old, and the break took a backup's copy. All that the edge had answered alone [is the tail](../going-on-alone.md#a-run-without-a-number) of such a break, and an `Ensure` needs no date after one.

**Cause.** The checker decided what the copy holds by ranking marks, which goes by the run's number and then by the position. A run that goes on alone has the number of the run before it. This one began from the old disk, so its positions were below the copy's end, and its Release seemed to be in the copy.

Chaos puts a trusted disk back unseen only below feature version 8, where nothing goes on alone. In this seed the upgrade was finished before the edge started again.

**Fix.** The checker notes which log each run began from. A run that went on alone is in the log that a break takes only if that log descends from it. Nothing else is excused: if the break takes the disk's own log, every answer of the lone run is demanded as before.

**Test.** `TestABreakUndoesWhatAnOldDiskAnsweredAlone` fails with the same words without the fix.

## The same in the choice of a log

Seed 701802926 ended in `worse-log` at 7c5814a3. A trusted disk went back at feature version 7, and went on alone once the upgrade was finished. At its break it took a backup's copy, which had what the disk had lost, and the checker called the disk's log longer.
A log ranks by its last numbered run, so the edge was right. The checker now allows such a copy if it goes past the point at which the disk went on alone, and still fails one that only reaches it. `TestALoneRunMayBePassedOverOnlyForACopyThatHasWhatItLacks` shows both.
