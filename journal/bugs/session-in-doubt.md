# In doubt, a session revives a released id, or cannot regain a lost one

Found by a model tester of the clients: `session-revives-released.py` and `lost-extension-ends-sessions.py`. Both come from `data_loss` standing for too much.

**Revived.** An operator released an id at an edge in doubt. A minute later the tombstone was gone, the id read as `data_loss`, and its session reserved it again. The edge already keeps [endings](../endings.md) for the whole doubt,
so an id that has one from this incarnation now gives `not_found` (`endedHere`). That helps callers in every language. Endings have a share of the edge's memory, and an id that ends once that is full still reads as `data_loss` after its minute.

**Not regained.** An edge was cut off for one ttl and then lost its disk. Its backups restored every reservation with an expiry that had passed, so each id was dead for a minute, to keep out a delayed Reserve. 20 of 20 sessions ended on a link that was 2% full.
A Reserve that names a [revision](../revisions.md) is no delayed first request, so it may now pass that tombstone. It must not pass that of a release from before the loss, which had the same key. An expiry now has a key of its own (`overdueKey`).

Going on under a new id needs nothing of the edge, but would revive those releases too, and breaks whoever knows the reservation by its id.

`TestAnEdgeInDoubtRemembersWhatItHasEnded` and `TestAReservationWhoseExtensionIsLostCanBeRegainedUnlessItWasReleased` in `internal/core/edge` show them. They cost a look-up for an absent id in doubt.
