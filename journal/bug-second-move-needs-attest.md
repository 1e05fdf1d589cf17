# Two moves in a cluster of three needed `attest`

Model testers found it: `kh4-move-in-three-needs-attest` in ../shared/bugs/known.

**How it showed.** One edge was moved, and the next was stopped at once while the third was paused for 2.5 s. The steward then had no leader until `attest all`.

**Cause.** A stop waits 2 s for the others to show that they can do without it. The first edge could not rejoin while the third was paused, so the second gave up, and was moved while it was still needed.

**Fix.** A stop that knows of a moved member or a learner, and is still needed, waits up to 6 s. A plain restart beside a dark member waits no longer than before.
`TestTwoMovesInAClusterOfThreeOutlastAPauseOfTheThird` shows it. A leader now allows a stopping member 8 s, not 5, before it counts on it again.

**What has no fix.** If the third stays away for longer, both are moved. "Two were moved while the third was away" and "two closed folders were copied, and their originals were started again out of the third's reach"
are then the same to the copies and the third, and in the second the originals have a majority. The case as written keeps the third paused until the second has stopped, however long that takes, so it still needs `attest`.
So does a move in a cluster that has shrunk to two.
