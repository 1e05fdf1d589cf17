# The upgrade stopped every copy on tight disks

**Found by** a model tester, with `upgrade-stops-both-copies.py`.

**How it showed.** Five nodes of cadb773 had disks of 32 MiB. Three held 20,000 reservations each, had made 30,000 renewals, and shared two backups. Within 6 s of the upgrade all six copies had stopped, with no call. A lost disk then took 100 of 100 later admits.

**Cause.** An edge restates its log once after the upgrade, and a copy must hold the old log and the new one until that ends. Only a compaction that began for the copies' sake was held to their [allowance](uneven-regions-wedge-copies.md). Just after a start, any other restated every event.

**Fix.** Every compaction ends once the events have taken the log to seven eighths of the allowance (`eventsToFill`), unless the reservations alone have passed all of it. A new backup's refill had the same fault.
A backup that has yet to answer counts as away, so one that starts late does not lift the limit. The script restores 100 of 100.

**Cost.** Where every running backup is that tight, the oldest events do not outlast the restart that follows the upgrade. They can be read until then, and the edge logs a warning.
On those disks, edges with up to 35,000 events kept all. One with 50,000 kept about 26,000. The eighth errs towards the copies: one with 40,000 kept about 34,000, although all would just have fitted.

**What is left.** A copy still stops if the old log and the reservations alone do not fit its disk.

**Test.** `TestARestatementAfterAStartKeepsTheEventsThatTheCopiesHaveRoomFor` was seen to fail without the fix.
