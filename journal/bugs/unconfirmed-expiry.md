# An expiry in a run that was not confirmed undid its rival's extension

**Found by** a model tester of the core, with `stale-closed-copy-expires-live-sessions.py`.

**How it showed.** An edge restarted cleanly while one backup was off, so that backup kept a closed copy. Its 100 reservations were extended, which the other backup saved. The edge then lost its disk and met the first backup first.
It took the closed copy over, and saw all 100 expire. When the second backup returned and was read, all 100 gave `data_loss`, and none could be regained.

**Cause.** When a proof fails, every tombstone becomes an [ending](../endings.md) at the last position of the disproved run. That is right for a release. An expiry is only a conclusion from what the log held, and a rival may have moved it.
The two runs are of one incarnation, so a merge orders them by position, and the frames of the expiries had taken the wrong one further.

**Fix** (`lapse` and `doubtTombstone` in `edge`). While a run is not confirmed, the expiry of an entry that it did not make is recorded as that of a restored one is: at the entry's own stamp, so that any later change overrules it.
A third ending says that the id's tombstone is of this kind. A doubt, or a merge of this log, then makes it an overdue one, which its holder may regain. The endings are forgotten once every steward has answered.

| Option | Why not |
| --- | --- |
| Let nothing expire until the run is confirmed | With a steward and a backup away, the edge would free no capacity on any link. |
| Mark the entry as restored just before it ends | After a confirmation the id would give `data_loss`, and an edge that was never in doubt does not look for such tombstones. |
| A second tombstone as the mark | It lasts a minute, and [the fix for a restart's power loss](power-loss-in-a-restart.md) needs it for longer. |

**Cost.** Each such expiry takes 144 bytes of memory and about 50 of log until then, which as a rule is within a second of the start.

**Test.** `TestAnUnconfirmedRunsExpiryUndoesNoExtensionOfItsRival` in `edge` loses 50 of 50 without the fix.
