# An expiry during a restart in doubt could be regained

**Found by** a model tester of the core, on real processes, with `expired-in-restart-is-regained.py` and twice under load.

**How it showed.** An edge in doubt restarted cleanly while 20 reservations expired. It gave `KIND_EXPIRED`, and `not_found` to each regain. After a mere power loss all 20 were regained, inside their dead minute.

**Cause.** [An expiry in a run that is not confirmed](unconfirmed-expiry.md) is kept as overdue, since a rival may have moved it. Only the forgetting of all endings lifted that, and a doubt keeps them.

**Fix** (`edge/unsure.go`). Once the run is confirmed, one sliced pass over the endings gives those expiries the bit that says an end is confirmed. Merges already keep that bit in any order, and no reader of endings has changed.
The pass knows them by the mark that has the same stamp as the id's ending. It takes only stamps of this incarnation: an earlier one's run was never confirmed, and may have had a rival.

| Option | Why not |
| --- | --- |
| A list in memory of the ids that expired | A crash or a second restart before the confirmation loses it. |
| Confirm every such mark | A new incarnation counts as confirmed, so a session that a rival had extended got `not_found`. |

**Tests.** In `core/edge/unsure_test.go`, the first two fail without the fix. `TestAConfirmedRunConfirmsNoExpiryOfAnEarlierIncarnation` fails with the second option.

**Cost.** A start in doubt reads its endings once, in the background, and logs 38 more bytes for each such expiry. The format is the same.

**What is left,** by reasoning. A power loss during the pass leaves the rest overdue, as before. And if the confirmation was wrong, as when `put-back` is declared after the start,
these sessions go on getting the `not_found` that they got before it was declared.
