# Backups stayed in their edge's region after the network grew

**Found by** a model tester: `backups-stay-in-region` in the `operator` cases.

**How it showed.** Three edges were founded in one region, and `apply` added two more regions. The three still backed up only each other, so the loss of their region restored 0 of 150 reservations.

**Cause.** A backup was kept for as long as it was active, wherever it was.

**Fix.** Every change moves backups out of their edge's region, as far as nodes outside have room. The obvious form, moving both at once, would have opened a worse hole: the nodes outside are usually
those that the same change adds, which may not be installed for days, and a former backup gets no new records. So an edge keeps one backup that runs, and its second moves at a later change.

An edge's first backup outside its region counts as a difference by itself, so applying the running topology once mends a cluster that an earlier release grew. The second does not count, or applying one file twice would make two versions.

**Cost.** Until the added node starts, such an edge has one working backup and not two.

**Tests.** `TestBackupsLeaveTheirRegionAsTheNetworkGrows` and `TestAPlanWhoseBackupsStayedInTheirRegionIsMendedByItsOwnTopology`, in `internal/config/placement`.
`TestRandomChangesKeepWhatMustBeStable` demanded that an active backup never moves, which was the bug. It now allows only a move out of the region.
