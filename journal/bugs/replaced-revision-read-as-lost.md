# A revision that was replaced just before a break read as lost

**Found by** a model tester, on real processes.

**How it showed.** A batch modified a reservation twice, and the edge lost power. After one more Modify, an Extend that named the batch's first revision gave `data_loss`, although nothing was lost.

**Cause.** That revision is dated like a tail's. Only those that were replaced after the break got [the tombstone](past-revision-read-as-lost-after-the-fence.md) that tells them apart.

**Fix.** A replay notes the revisions that were replaced in the log's last ticks, and a break gives them that tombstone too.

**Cost.** A few tombstones of 25 bytes for each such reservation, and a comparison for each replayed change. Nothing was timed. The format is the same.

**A running edge.** Its gap spans its whole run, which kept no note of the revisions that it replaced. So a start that has such a gap walks the kept events, and gives the tombstone to each replaced revision of a live entry.
That costs at most one tombstone for each kept event, and a walk of those at each start. `TestARevisionThatWasReplacedBeforeARunningEdgesBreakStillRenews` shows it.

**What is left.**

- A running edge's revisions whose events have left the log. The volumes have those, but a start must not wait for them, and a tombstone for each would have no bound. Ending the gap at the run's start would spare them, but would hide what a replaced machine changed after that.
  That was built for 0.9.0 and undone. The old revision then renewed, and so did one that this machine never gave out, which `TestARevisionThatWasReplacedBeforeARunningEdgesBreakStillRenews` caught. A revision does not name its machine, so the two look alike. A needless `data_loss` costs a `Get`, and a missing one leaves a caller using a rate that is not booked.
- A flood of changes to one reservation takes its revisions ahead of the clock, and only those within 8 ms are noted. 250 ms was tried: a loop of breaks then doubled the log, and `TestALoopOfCrashesDoesNotLengthenTheLog` failed.
- By reading, a log that was compacted in its last tick lacks the replaced revisions too.

**Test.** `TestARevisionThatWasReplacedInTheLogsLastTickStillRenews`. For the rest, `TestKnownIssueARevisionThatWasReplacedLongBeforeARunningEdgesBreakReadsAsLost` and `TestKnownIssueARevisionThatAFloodReplacedBeforeABreakReadsAsLost`.
