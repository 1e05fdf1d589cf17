# A session took over a later holder of its id

**Found by** a model tester of the clients, with `session-takes-over-later-holder.py`.

**How it showed.** An operator released a session's id, and another caller reserved it. The owner read the revision with a Get and passed it to `Session.Modify`. That changed the other's reservation, which the session then renewed and released.

**Cause.** The session sent a revision of its owner's unchecked, and took whatever came back for its own.

**Fix** (`client/session.go`). A revision of another reservation gives `NotFound`, and is not sent. The session then renews at once, and so learns whether its own has ended.

**Test.** `TestASessionModifiesNoLaterHolderWhoseRevisionItIsGiven` failed before, and the script holds. It costs nothing.
