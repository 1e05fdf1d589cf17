# An edge that went on alone copied nothing

**Found by** a model tester. The manual had listed it as an exception, and its second form as a limit.

**How it showed.** An edge went on alone with both backups in reach, confirmed 20 admits and a release, and lost its disk 5 s later. All 20 were lost, and the released id was live again. Backups that home knew as stopped likewise got nothing while home was away.

**Cause.** An edge shipped only once home had checked it in, and only to backups that home had cleared.

**Fix.** It ships from its first answer, to every backup that home has ever listed and that shows nothing which its log lacks. [The entry](../asking-all-who-may-know.md#ranking-what-was-written-alone) says how such copies rank. With steward machines it needs its key's secret on the disk, and so feature version 9.

**Cost.** A break waits up to 700 ms for a stopped backup.

**Tests.** `TestWhatAnEdgeAnswersAloneOutlastsItsDisk`, `TestAnEdgeThatHasGoneOnAloneShipsWhileItAwaitsItsVerdict`, `TestTheCopyOfWhatASnapshotWritesAloneOutranksNoOther`, `TestBackupsThatHomeKnowsAsStoppedAreFedWhileItIsAway`, `TestABreakGivesAStoppedBackupTimeToAnswer`, and chaos's `loseDiskAlone`.
Two tests demanded that a stopped backup get nothing. They now demand that the edge does not count on it.
