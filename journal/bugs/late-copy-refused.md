# A sound copy was refused and written over

Found by model testers: `backups-late-erased` in the `disk` cases, `late-backup-not-restored` in the `operator` cases, and `ending-one-fence-stops-the-restore` in the `fences` cases.

## How it showed

- A new folder that waited 610 s for its backups restored 0 of 1,000 reservations, and wrote over both copies.
- A backup that came back 10.5 minutes after a replacement gave back 0 of 100, although they had four hours to run.
- After `fence end` of only the latest fence, the copy that the earlier fence stood for was thrown away: 0 of 30.

## Cause

Two switches turned restoring off for a whole doubt: a ten-minute timer, and any operator's order. Both stood in for a record of what had ended, which the edge did not keep.

## Fix

It keeps that record now ([endings](../endings.md)), and both switches are gone. A copy is taken until every steward has checked the run in and the doubt has run out, by when all that it holds has expired.
An order that leaves some fences settles only the incarnations behind those that it ends.

## Tests and cost

In `rig/late_copies_test.go`, each seen to fail before: `TestAStartThatWaitsLongForItsBackupsInheritsTheirLog`, `TestACopyCountsForAsLongAsAnythingInItIsLive` and `TestEndingTheLatestFenceLeavesTheCopyOfAnEarlierOneToCome`.
A quarter of an hour of five nodes takes about a second to simulate.

The log has format 4. While an order stands, a backup with an unread copy takes no new records.
