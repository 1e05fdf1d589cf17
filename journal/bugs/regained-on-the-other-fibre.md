# A session was regained on the other fibre

**Found by** reading, when [revisions](../revisions.md) were added, which left it open.

**How it showed.** A session was made with `links`, its edge lost it with a disk, and two links swapped names before it asked again. It was admitted by the old name, on a fibre that does not carry it.

**Cause.** A session asks again by the names that it last saw, and callers had no other way to say which links they mean.

**The fix.** A reservation that was made with `links` shows a `links_key`, which is the links' numbers in the plan. `Reserve` and `Modify` take it beside `links`, and it then decides. A session sends it when it regains a reservation or puts back a route.
So a plain rename at that moment no longer ends the session either, and an edge on an older plan reads the key rightly too.

| Without a new field | Why not |
| --- | --- |
| Refuse to regain a name that another link has had | A plan has no dates, so one swap would end such sessions at every lost disk for ever. |
| Refuse only if the plan has changed since the restored log | It needs more state in the log, and cannot tell a put-back from an ordinary Modify. |
| Put a hash of the links in the revision | Four bits of it would let a revision run ahead of the clock at 15 changes a second. |

**Tests.** `TestALostReservationIsRegainedOnItsOwnFibreAfterASwapOfNames`, `TestALinksKeyComesBackAsTheLinksThatItStoodFor` and `TestASessionRegainsItsLinksByTheirKey`.

**Cost.** One field in three messages, and a few allocations for each answer about such a reservation. A caller that leaves the key out is as exposed as before.

## The key passed to another fibre

**Found by** a model tester of the clients, with `links-key-names-another-fibre.py`.

**How it showed.** A link was removed and forgotten, and another was added. A Reserve with the first one's key was admitted on the second.

**Cause.** The key had only the links' numbers, and a forgotten link's number is used again.

**The fix.** The key also has each link's `Reuses`, and one that differs from the plan's is invalid. The count comes from the plan that the answer was decided under, since no link is forgotten while a reservation lies on it.
An event outlasts its link, so a key is shown only if the plan's link has had the name that is shown. Keeping the count with each route would be exact, but needs a new format of the log.

**Tests.** `TestALinksKeyDoesNotPassToTheLinkThatTakesItsNumber` and `TestAnOldEventHasNoKeyToTheLinkThatTookItsNumber`.

**Cost.** A reservation shows no key while its edge's plan is too old to have its links. An event that is read after a new link has taken both the number *and* the name of its link shows the new link's key.
