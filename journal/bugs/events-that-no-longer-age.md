# Events that no longer age

Volumes [used to go after two hours](../no-silent-gaps.md). Three things that were small or passing until then had become large or lasting. All were found by reading.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An edge was away while a plan replaced its backups, and came back on a new disk. It got its log, but only 14,873 of 30,000 events. | A former backup kept the log until another had it, but erased each volume that was two hours old. Most now are. | It keeps them while it has that log, and for two hours more. `TestFormerBackupsKeepTheEventsOfAnEdgeThatIsAway`. |
| On a disk of 12 MiB an edge refused at 11,752 reservations and not 14,400, beside 2.6 MB of old events that would never have gone. | Volumes could take as much as they left unused. But a log refuses while much is unused, since it needs that to compact. | What the log must have ready no longer counts as unused. `TestOlderEventsGoBeforeAReservationIsRefused`. |
| A start took 6.9 s to list one edge's 32,768 volumes, which is the default room full of the smallest. | Slots are used again, so volumes were inserted into the middle of a sorted list. | They are sorted first: 0.15 s. Both figures are from `BenchmarkOpeningAFullShelf` on a busy machine. |

Volumes give way once a second, so a burst that fills the disk sooner is still refused for that long.

A catalogue is still one message, of 56 bytes for each volume. Making it took 2.5 ms for 4,096 volumes and 18 ms for 32,768, on a busy machine. Past about 590,000 it would be too long to send. Paging it was not built.
