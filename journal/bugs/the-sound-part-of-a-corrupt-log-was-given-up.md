# The sound part of a corrupt log or copy was given up

**Found by** a model, while it fixed the handling of disks.

**How it showed.** One flipped bit cost a backup's whole copy. An edge that started on a full disk deleted what it had just salvaged of its own log.

**Cause.** Only the edge's own log was salvaged, and a log that needed room deleted all files of its damaged predecessor.

**Fix.** A backup writes the frames up to the damage anew, whether a start or a fetch finds it, and is then one that has lagged. A full disk deletes only the files that the edge's sound part does not need, until a whole log is saved. Damage within the last compaction leaves no whole log, and a part of one is never taken.

**Cost.** The sound part of a copy is in memory until it is written. An edge whose other files free too little waits for space. No format changes.

**Test.** `TestTheSoundPartOfACorruptCopyIsRestored`, `TestAStartIsGivenTheSoundPartOfACorruptCopy` and `TestAFullDiskKeepsTheSoundPartOfACorruptLogUntilAWholeOneIsSaved`.
