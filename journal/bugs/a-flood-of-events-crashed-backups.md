# A flood of events crashed an edge's backups

**Found by** a model tester, whose [load of thousands of calls a second](../trying-a-record-under-load.md) made nodes exit with 2. Release 0.9.0 has it too.

**How it showed.** It took listed tenants, an edge that was busy enough to count as flooded, and older events that had filled their room. It took no fault.
With `copy_size: 2MiB`, both backups panicked in `firstToGo` after 26,000 events. On small disks one node did so six times in 35 s. With 4 MiB, a quiet tenant read 2,527 of its 4,061 events, or got `unavailable`.

**Cause.** In a flood an edge makes each volume twice, whole and abridged. A row finds a volume in its list by `byAge`, which did not tell the two apart if they began at the same event. So `unlist` could delete one from the list and the other from the sums.
The stale entry was later erased a second time, which emptied slot 0. Or the sums showed surplus that the list lacked, and `firstToGo` used the index -1.
The two begin together only at the start of a flood, or while the other tenants have over an eighth of the events. A nearly silent tenant's abridgement soon outgrows its twin, and with such a tenant the script lost nothing.

**Fix.** `byAge` compares every field of a volume's beginning, and puts the whole volume first. A page of a list therefore no longer needs to keep volumes of one age together.
The other searches by age were read. Those of a peer's offers only choose what to fetch next, and a page's end is judged by the node that made the list, so either release can ask the other.

**Cost.** None. No list is stored, so a start of this release has the right one.

**Test.** `TestAFloodsVolumesGiveWayBeforeAbridgementsOfTheSameEvents` failed without the fix. The tester's script holds at both sizes.
