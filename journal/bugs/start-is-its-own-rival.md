# A start that took over its own close passed for its own rival

**Found by** a model, in the simulator, when [a longer wait for a closed copy](power-loss-in-a-close-fences.md) still ended in a fence.

**How it showed.** A trusted edge lost power during a stop. The close had reached one backup, but neither the other nor the disk. Both backups answered the next start in time, and it was fenced all the same.

**Cause.** The start began a run on its disk's word, and shipped that run's first frame to the backup that lacked the close. It then heard of the close, and took over that copy's ancestry in place of its own.
The first backup now named a run that the ancestry lacked, which disproved the start.

**Fix** (`falseStarts`, in `recovery/machine.go`). The inherited ancestry keeps the runs that this process has begun and nobody has vouched for. They have answered nothing, and are claimed only as far as this process wrote them.
A start from an empty disk or a first folder keeps none, since no backup gets its frames.

**Test.** `TestACloseThatOnlyOneBackupHasIsTakenOverIfThatOneAnswersInTime` fails without the fix for a trusted disk, in one of its two seeds at each size. It was not reproduced on real processes.

**A wrong guess.** We had put the whole fence down to the late backup.

**Cost.** Such a start adds two runs to the ancestry.

## A start that is killed before the takeover

That fix kept its list of runs in memory. If the process was killed between the frame and the takeover, the next one did not know the run for its own, and was fenced.

**Fix.** The list is in the log's state (`Record.Tried`), which has one more optional field. It holds the last 16 runs, and is emptied when one is vouched for.
A run leaves it if a merged copy has more of that run than this disk does, since the disk may be a snapshot whose original went on to answer. `TestATriedRunThatAnOriginalWentOnWithIsNoFalseStart` fails without that rule, on the state machine alone.

**Test.** `TestAStartThatEndsBeforeItTakesOverItsOwnCloseIsNoRivalOfTheNext` fails without the fix for a kill, in both seeds. It was not reproduced on real processes.
