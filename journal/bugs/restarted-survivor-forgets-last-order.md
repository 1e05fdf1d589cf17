# A refounding undid the last order if the surviving member had restarted

**Found by** a model tester of the operator's tools, with `restarted-survivor-forgets-last-order.py`.

**How it showed.** A `fence end` or a `link-down` was confirmed by a steward that was otherwise idle. Later two of its three members lost their disks, and the third restarted. After `refound`, 20 of 20 dropped reservations came back, or 10 of 10 new ones were admitted on the cut fibre.

**Cause.** A member saves a commit index only with its next entry, and an idle steward has none. With no leader, the restarted member never applied the order that its log held, so it had nothing to tell the refounding.

**Fix** (`steward/confirm.go`). An order succeeds only when a second entry is committed, which is proposed after the first commit. Most members have then saved the index.

| Option | Why not |
| --- | --- |
| Save the index whenever the log is all committed | It doubles the syncs of a quiet steward, and the order could still succeed first. |
| Offer a refounding the entries that were never applied | Some of those were never committed, and their orders were reported as failed. |

**Cost.** An order, and the reading of its basis, take one more commit. A lone survivor that was not among that majority may still know nothing, as before.

**Test.** `TestMostMembersKnowAConfirmedOrderAfterARestartWithNoLeader` in the rig fails without the fix, and the tester's script holds in both of its forms.
