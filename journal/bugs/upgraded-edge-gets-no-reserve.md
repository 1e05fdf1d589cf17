# An upgraded edge made no reserve, with most of its disk free

**Found by** a model tester of [a fix for uneven regions](uneven-regions-wedge-copies.md), which brought it in, with `upgraded-edge-gets-no-reserve.py`. No release has it.

**How it showed.** An edge was upgraded with 36,000 reservations and 72% of its disk free. Another file then filled the disk, and renewals gave `unavailable`, even at rest.

**Cause.** A log made no spares beyond its new, smaller part, not even those that a compaction needs.

**Fix.** Commit 7db0eb0a is undone, at [this cost](upgrade-drops-all-events.md). In the script, no renewal is refused.

**Test.** `TestAnEdgeGetsAReserveBeyondAnEqualPartBesideQuietCopies` fails with the commit in place.
