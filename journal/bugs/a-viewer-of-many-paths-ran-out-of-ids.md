# A viewer of many paths ran out of ids

**Found by** a model tester, on real processes. No release had it.

**How it showed.** A viewer went through twelve paths on an empty link, and the last four got 403.

**Cause.** Each path had been given [a reservation of its own](the-gate-booked-the-latest-rate.md), out of a series of ids that was sized for one.

**Fix.** The series has a second half for each path. The first keeps the ids that 0.7.0's gateways look for.

**Cost.** A viewer who is not under its own id takes a batch of 15 Gets in place of 7, at the default ttl. Speed was not measured.

**Test.** `TestAViewerOfManyPathsHasAnIDForEach`.
