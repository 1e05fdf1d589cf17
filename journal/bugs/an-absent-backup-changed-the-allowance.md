# A backup's short absence stopped the last copy, or cost an idle edge its events

**Found by** a model tester of commit c8a80136, which brought both in. No release has them.

**How they showed.**

1. One backup's disk was too small for a copy. The other was tight, and kept up by its [allowance](uneven-regions-wedge-copies.md). It was killed and started 7 s later, and its copy then stopped for good. A lost disk took 100 of 100 later admits.
2. One backup was tight and one was roomy. The roomy one stopped for 10 s, with no call. A later clean restart of the edge kept 23,000 of 72,000 events.

**Cause.** That commit left out a backup that was away whenever another answered. In the first story the other set no useful limit, so the log grew without one.
In the second the tight one's limit began at once, and old events could give way to every event that the process had ever added, although the roomy backup had taken those.

**Fix.** The last allowance of a backup that is away holds while no backup that answers has room for the reservations (`Shipper.Allowance`).
Old events give way only to those that are added while no roomy backup answers (`countDisplacing`). The first story restores 100 of 100, and the second keeps every event.

**Weighed.** The edge could restate its events when the roomy backup returns. That would stop the tight copy, which is the only one at the next absence.

**Cost.** When a roomy backup goes away, the log shrinks as new events come, and not at once. So a tight copy has a little less to spare.

**What is left.** Events that gave way during an absence are saved again only by the next compaction, so a restart before that loses them: `TestKnownIssueEventsThatGaveWayAreNotSavedAgainWhenARoomyBackupReturns`.

**Tests.** `TestABackupThatIsAwayKeepsItsAllowanceWhileNoOtherHasRoom` and `TestARoomyBackupsAbsenceCostsAnIdleEdgeNoEvents` were seen to fail without the fixes.
