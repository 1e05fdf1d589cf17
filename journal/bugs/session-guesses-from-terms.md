# A session guesses from the terms what has happened

Found by model testers: `swap-moves-session`, `rename-ends-session`, `session-keeps-lost-rate` and `modifies-starve-renewal` in the `clients` cases. A model tester of the clients added
`timed-out-modify-ends-session.py` and `session-takes-anothers-id.py`.

A session took any difference between a renewal's answer and its owner's last terms for a Modify that the disk had lost, and changed it back. But terms also differ after a rename, after the owner's own Modify that is
under way or timed out, and when somebody else has the id. So it moved a booking to another fibre, which then carried 160%, ended at a healthy edge, and cut another owner from 25 Mbps to 8. It missed a real loss if the owner changed something else first.

A change is now lost exactly when the edge shows a lower [revision](../revisions.md) than it has shown before. Anything else is taken as it comes, new names included, and so is an operator's `headroom modify`, which a session used to undo.
Every step names a revision, so a renewal needs no lock against the owner's Modify, and can touch no other holder's reservation. Nor can `Release`. The owner's Modify fills in what it leaves out from the latest terms if the edge has lost them.
The route is put back only if a lost change moved it, so that a lost rate and a rename together send no old names.

After a Modify with an open outcome the session renews at once. While a put-back is refused, `Reservation` shows what the edge holds, and `Done` closes when the promise of the lost terms runs out.

The tests are in `client/faults_test.go`, and `TestARevisionKeepsAFormerHolderFromAReusedID` in `internal/core/edge`. Against an edge of an earlier release, which shows no revision, a session does not put back a lost Modify.
