# A former holder's Release kept an atomic batch from reserving again

**Found by** a model tester, in what the fix for a single Reserve had left out.

**How it showed.** An id's later holder is lost with a disk, and the former one repeats its Release. The later one's Reserve with its revision passes alone, but gets `data_loss` in an atomic batch.

**Cause.** A batch makes its lasting tombstones only once it commits, so no batch was let past a dead id.

**Fix.** That holds only for an id which the batch itself has changed.

**Cost.** None is known.

**Test.** `TestAFormerHoldersReleaseSparesALostSuccessorInAnAtomicBatch`.
