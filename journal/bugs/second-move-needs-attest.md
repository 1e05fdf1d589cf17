# Two moves in a cluster of three needed `attest`

Model testers found it: `kh4-move-in-three-needs-attest` in the `known` cases.

**How it showed.** One edge was moved, and the next was stopped at once while the third was paused for 2.5 s. The steward then had no leader until `attest all`.

**Cause.** A stop waits 2 s for the others to show that they can do without it. The first edge could not rejoin while the third was paused, so the second gave up, and was moved while it was still needed.

**Fix.** A stop that knows of a moved member or a learner, and is still needed, waits up to 6 s. A plain restart beside a dark member waits no longer than before.
`TestTwoMovesInAClusterOfThreeOutlastAPauseOfTheThird` shows it. A leader now allows a stopping member 8 s, not 5, before it counts on it again.

**If the third stays away for longer.** We first held this to have no fix: "two were moved while the third was away" seemed the same as "two closed folders were copied, and their originals were started again out of the third's reach".
It is not. The second folder was closed after it had heard from the first one's copy, and has saved that copy's incarnation. So its original refuses the first one's original, and the two are no majority.

A moved replica now leaves its trial for an ordinary recovery when all of these hold (`replica/second_move.go`):

- Every other moved voter answers with the very incarnation that this folder knew at its close. That process has been on trial ever since, so the folder is no old backup.
- All the rest answer, need no recovery, have no leader, and know the same members. Every commit since the close had one of them.
- They need exactly this one for a majority.

What it learns while on trial must not count, or each of two copies would clear the other. `TestTwoMovesInAClusterOfThreeNeedNoAttestIfTheThirdStaysAwayForBoth` was the known issue's test, and the tester's case holds.

**What has no fix.** If the second is closed before the first has started again, neither folder knows of the other's move, and the two histories above are the same (`TestKnownIssueTwoOfThreeThatAreMovedAtOnceNeedAttest`).
A move in a cluster that has shrunk to two also needs `attest`, and so does one whose copy restarts before the third is back.
