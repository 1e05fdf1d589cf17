# A session did not put back its own route

**Found by** a model tester of the clients, with `session-keeps-lost-route.py`.

**How it showed.** An operator moved a reservation from a to b. Before the next renewal, its owner's `Session.Modify` moved it back, and that change was lost with the disk. The session put back the rate and the group, and renewed b for ever while the traffic ran on a.

**Cause.** The session remembered since which revision its route had been the same, so as not to ask again by names that links may have lost. But a revision that it never saw may have had any route.

**Fix** (`client/terms.go`). It compares the restored route with its own, by the path or by `linksKey`, which a rename does not change. The remembered revision is gone.

**Test.** `TestASessionPutsBackItsRouteOverOneThatItNeverSaw` fails without the fix.
