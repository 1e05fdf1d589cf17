# A stop overlooked another edge's unreadable volume

**Found by** a model tester, by reading. It was shown only in a unit test.

**How it showed.** A backup that had failed to read a volume of another edge's events would exit with 0, although that error may pass and the copy may be the last.

**Cause.** Such a volume is offered to nobody, so its edge says that it fetches nothing. The stop counted only unreadable volumes that were its own, or whose owner it did not know.

**Fix.** It counts them for every edge whose events the node keeps, until they are read or fetched again.

**Cost.** Such a stop exits with 4.

**Test.** `TestAnotherEdgesVolumeThatCannotBeReadMayBeTheOnlyCopyUntilItIsFetchedAgain`.
