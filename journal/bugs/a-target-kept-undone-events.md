# A target kept events that were undone

**Found by** a model that reviewed the export.

**How it showed.** An edge lost its disk with events that were exported and that no backup had. Only standard error said that they were undone, so billing kept them.

**Cause.** The export had no message for the target but a reservation's event.

**Fix.** A CloudEvent of the type `headroom.events.undone` names the range. It stands in the tail's place, and the cursor passes the tail only once the target has it. A stream that loses it gets it again.
It is left out only if the export knows that the target has nothing of the tail. The state file says so with `exact`, which a run clears before it delivers anything. So a kill, a failed delivery, an unknown cursor and a file of 0.7.0 all lead to a notice.
So does a state file that was put back or lost, once [an edge says so](a-clone-reported-for-its-export.md).

**Tried first.** A notice for every tail. Most lost disks undo nothing, and receivers that expect a reservation in each event would have failed there for no gain.

**Cost.** Receivers get a new type. The state file has one more field.

**Tests.** `TestExportedEventsThatNoBackupGotAreTakenBack` on real processes, and those in `internal/export/undone_test.go`. The audit now fails an export that leaves an undone event standing, or takes back a sound one.

**A second reading.** The audit is stricter than before, though it does not check a notice's place in the order. Nine runs of one to five minutes with lost tails, killed exports, or a NATS store that was torn or full left the stream with just the edges' events, in order. A state that was put back [got no notice](an-older-state-left-undone-events-standing.md).
