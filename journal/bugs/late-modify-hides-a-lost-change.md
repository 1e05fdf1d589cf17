# An owner's late Modify hid its own lost change

**Found by** a model tester of the clients (`late-modify-hides-lost-change.py`). The script was lost, and the case was rebuilt from its name on real processes.

**How it showed.** A proxy held an attempt to lower a session to 2 Mbps. The repeat was confirmed, and so was a raise to 25. The disk was lost with both, the held attempt landed, and the session went on at 2 Mbps.

**Cause.** Only the revision shut the attempt out, and the restore brought that revision back. Its new revision then passed for another caller's change.

**Fix** (`order` in `edge/revision.go`). An edge that has ever restored its book shows its incarnation with each reservation, and a Modify can name the one that came with its revision.
If the edge has another by then, the Modify is aborted. The Go client names one in each Modify of a session, and wherever it has read the revision itself. A call that is still waiting reads the reservation and goes on, so only an abandoned attempt is kept out.

| Without a new field | Why not |
| --- | --- |
| Put back the terms if a renewal shows those of an unanswered attempt | An operator who then chose just those terms would be overruled, with no disk lost. |
| Give each restored reservation a new revision | It could be the lost one, or pass it. |

**Tests.** `TestAModifyFromBeforeALostDiskHidesNoLostChange` in `core/edge` and `TestTheOwnersLateModifyHidesNoLostChange` in `client` fail without it. `TestARestoreAbortsNoModifyThatTheOwnerIsStillWaitingFor` guards the calls that wait.

**Cost.** One field in `Reservation` and one in `Modify`, which earlier releases ignore over gRPC. No stored format changes. A Modify between a restore and the next renewal takes two more round trips, and a session reads the reservation after any `aborted` for its owner's revision.

**What is left.** A Modify that names no incarnation, or goes to an edge of an earlier release, can still land late after a lost disk. To a session that is [another caller's change](lost-changes-and-revisions.md).

**Wrong advice.** A model tester of the change followed the manual's "0 if none did" with a revision from a listing, which shows no incarnation, and every such Modify was aborted (`listed-revision-is-aborted.py`). The manual now says to leave the field out there.
