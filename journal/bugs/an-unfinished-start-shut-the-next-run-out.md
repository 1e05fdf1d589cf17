# An unfinished start shut the next run out of its backups

**Found by** the model that [let a lone edge ship](a-lone-edge-copied-nothing.md), which listed it as a limit. A model tester showed it on real processes.

**How it showed.** One backup was down, so a rebooted edge's start waited 2 s. It was killed in that time, and then went on alone beside its other backup. All 20 of its admits went with its disk. No power loss was needed.

**Cause.** The start had sealed the backups with a number that no log had yet. The next run could ship only under the number before, as a replaced machine would.

**Fix.** A start that may go on alone only asks its backups, and seals them if it has to choose a log. A start that continues never depended on the seal, since it does without dark backups, and `start.pml` has always sealed only for a choice. The shipper's second run number is gone.

Logging the number before the seal would also have worked. It needs a new record, and puts a sync into every start.

**Cost.** A trusted disk that breaks asks its backups twice.

**Test.** `TestAnEdgeThatGoesOnAloneAfterAnUnfinishedStartStillShips`, which failed without the fix.
