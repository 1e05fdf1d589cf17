# A volume that gave way at once reached no backup

**Found by** a model tester's soak on real processes, which compares confirmed changes with events while disks fill and nodes restart. 0.9.0 has it too.

**How it showed.** An edge's disk filled under load, and the edge was restarted seconds later. From 1,500 to 16,400 confirmed events were on no disk, although both backups ran and had room.

**Cause.** For up to a second after a disk fills, the older volumes still count as room. A new one was then stored, and gave way with them in the same step. `Put` looked up its label afterwards, found none, and kept the bytes under an empty one. So the backups were lent nothing, and the log dropped the events.

**Fix.** The bytes are kept under the label that was stored.

**Cost.** None.

**Test.** `TestAVolumeThatGivesWayAtOnceIsStillLent`.
