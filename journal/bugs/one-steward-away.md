# One steward away after a clean start

**Found by** model testers: `restart-with-a-steward-away` in the `admission` cases, and `restart-with-one-steward-away` in the `record` cases.

**How it showed.** An edge restarted while one of its stewards had no majority. Its other steward and both backups answered, and it admitted and renewed. Yet every call about an id that was not live gave `unavailable`
for as long as the outage lasted, and `/healthz` gave 503.

**Cause.** One row of the table of stages said "cannot know" for all such ids until every steward had checked the run in. The guarantees said that one steward and both backups are enough.

## What one steward and both backups prove

| Call | Now | Why |
| --- | --- | --- |
| Release of an unknown id | Acknowledged | The danger is a later start from the same log that admits it. That start needs a backup's word, and both have this run on disk. |
| Get, Extend, Modify or Reserve of an ended id | The usual answer | Every run from this log has it dead, or this run has released it. |
| `/healthz` | 200, once the steward has been silent for about 4 s | The edge admits on the other links. The delay keeps it from passing in the election of an ordinary start. |
| Get, Extend or Modify of an unknown id; a whole listing; a rejection's true reason | Still `unavailable`, `incomplete` and `CATCHING_UP` | They would be wrong, as below. |

An admit needs its own steward and a backup's word, and does not wait for that backup's disk. So an earlier run from this log can have admitted an id of which only the absent steward knows.
`TestWithAStewardAwayAnUnknownIDMayBeLive` plays that: the edge has one steward and both backups, and an acknowledged admit is unknown to it. `not_found` would be a wrong answer there.

It could be made true by holding every admit until a backup has synced the run. That takes up to 1.5 s of admits from each such start, to gain an answer about ids that hold nothing. It would also still be wrong after `attest`,
which exists to admit with no backup, and where a backup is put back along with the edge. So it was not built, and the guarantees were wrong to promise it. A caller that needs certainty releases the id, which now works.

A second reader checked this, since a fix that only costs time would be worth its cost. The wait is not enough. Let the earlier run reach one backup, which syncs, and only the steward that is now away.
Let that backup lose its disk, and the edge be put back. The other steward and both backups then hold just what they would after an ordinary restart. To rule that out, a start could admit nothing until both backups,
or all of its stewards, had answered. One dead node would then stop every edge that restarts beside it, for the sake of an answer about ids that hold nothing.

Both cases therefore still fail, on that one call.

**Tests.** `internal/lab/sim/rig/steward_away_test.go`, and `TestAnEdgeWithAStewardAwayIsHealthy` in `internal/serve/server`.
