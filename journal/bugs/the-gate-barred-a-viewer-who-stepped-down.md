# The gate barred a viewer who stepped down

**Found by** a model tester, on real processes. No release had it.

**How it showed.** A viewer was booked at 8 Mbps, and the edge's memory filled. Its request for 2 Mbps got 403.

**Cause.** The [note of a lower rate](the-gate-booked-the-latest-rate.md) takes memory, and the gate took the edge's refusal of it for a refusal of the viewer.

**Fix.** The viewer passes, since its booking covers the request. A second tester found that a viewer with a note of 2 Mbps was still barred at 4 Mbps. The gate now clears a note that it cannot raise.

**Cost.** Its rate stays high until the edge has memory again.

**Test.** `TestAViewerStepsDownAtAnEdgeWithNoMemoryToNoteIt`.
