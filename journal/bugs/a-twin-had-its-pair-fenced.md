# A twin had its pair fenced, and damage made the wrong machine the newer

**Found** by chaos, in seeds 270121827, 270122043, 270124267 and 270124883 at 205f613a, and by a model tester who [damaged disks](../trying-the-last-fixes.md#finds).

**How it showed.** A pair broke although one half had the whole log, while a replaced machine ran in that half's name. And a machine exited with 3 for one that it had replaced, if the old one's stamp or its own record of its age was damaged.

**Cause.** A half exited as soon as its twin had a number, and a start believed the last machine that had spoken in a holder's name. A disk got its age from how it looked at its start, although damage can look like a copy.

**Fix and cost.** See [holding a break up](../holding-a-break-up.md).

**Tests.** These failed before: `TestALeaderThatAnEmptyTwinDeposesGoesOn`, `TestAWipedOldHalfDoesNotSpeakForASuccessorThatRuns`, `TestAnOldMachineThatHearsNothingOfItsSuccessorGetsNoNumber`, `TestAnOldMachineThatPassesForACopyStaysOut` and `TestADamagedSuccessorDoesNotGiveWayToASecondMachine`.
`TestACopyOfAnEarlierFolderOutranksTheMachineThatItReplaces` guards what held before.
