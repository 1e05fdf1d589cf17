# A session was regained on the other fibre

**Found by** reading, when [revisions](revisions.md) were added, which left it open.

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
