# Small disks hid who had older events

**Found by** models, while they fixed the handling of disks. Unit tests then showed each.

**How it showed.**

- A backup with room for only the newest volumes read as caught up, and a lost disk took the others.
- A new backup of an edge with a full disk read as caught up with 0 of 64 volumes, which the other backup alone had.
- An edge with room for half of its volumes let a backup with all of them exit with 0, or be retired.

**Cause.** A volume that a disk had no room for counted as one that nobody needed.

**Fix.** The edge notes which volumes each keeper has beyond its own, within `copy_size`. It assumes that all have one that it has just given up, until they answer.
A backup is caught up only if it lacks none that the edge or another keeper has. One with such volumes keeps its folder. A former one is needed until a present one has them, or they are two hours older than the edge's newest.

**Considered.** Letting a backup exit with 0 if the other has the same volumes. Two that stop together would each rely on the other.
Holding a former backup without limit. A disk that is simply small never takes its volumes, so `retire` would never end.

**Cost.** Where disks are too small for `copy_size`, backups often read as behind and exit with 4, and a dead one may need `--disk-lost`. `retire` can take two hours, or longer while the edge makes no events. More space or a lower `copy_size` ends all that. No format has changed.

**Tests.** The four in `internal/core/shelf/overflow_test.go`.

**A second reading.** `HasItsFill` is the former `HasAll`, so the test that now asks it is as strict. Four runs on real processes, three with small disks, lost an edge's disk and retired a backup. Backups with a third of their edge's events read as behind. Backups with events that their edge had no room for exited with 4. The limit of two hours was not run.
