# A release was dated too early

**Found by** a model tester, on real processes of 0.9.0.

**How it showed.** An edge that was cut off lost power for 12 s. The releases that it then took were dated 12 s before they were sent, for good.

**Cause.** Until its downtime is measured, an edge's time runs on from its log's last write. That is a safe lower bound, and events took it for the time.

**Fix.** The log keeps that time, since a replay ends reservations by it. A short list beside the streams says from which event on the time was unsure, and by how much the wall clock was ahead. A reader gets the later time, and `timeUnsure`.

| Option | Why not |
| --- | --- |
| Log the wall clock's time | A fast wall clock would end reservations at the next replay. |
| A time and a flag in each event | It changes the records and the volumes, and volumes are ordered and aged by their events' times. |
| Correct the times once the downtime is measured | A second power loss makes that impossible, and a repeat of an event would differ from the first. |

**A checker changed.** Chaos demanded that no event is dated before the one that it follows, and seed 37 failed that. A guess from a fast wall clock can lie ahead of later events, and a reader may have had it already. Chaos now demands that no event is dated before the last one whose time is sure. The guess stays 50 to 200 ms behind the wall clock, so a sound one keeps the order.

**Cost.** Each event pays one comparison. It needs feature version 9. The list has the last 256 changes, which are at least 128 starts, and older events show the logged time again.

**Test.** `TestAReleaseAtAnEdgeThatIsAloneIsDatedByItsWallClockAndMarked`.
