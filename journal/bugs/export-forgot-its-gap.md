# An export forgot its gap

**Found by** a model's review of the design.

**How it showed.** A run with `--once` passed lost events and ended early. The next exited with 0.

**Cause.** The cursor was saved, and the gap only counted in memory.

**Fix.** The gap is saved with the cursor, and told by each run until one has ended with it as its verdict.

**Cost.** Up to 100 gaps in the state file.

**Tests.** `TestAGapFailsALaterRunIfItsOwnEndedOtherwise`.
