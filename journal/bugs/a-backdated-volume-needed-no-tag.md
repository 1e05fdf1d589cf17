# A backdated volume needed no tag

**Found by** a model tester, who read [what a stolen key keeps](../what-a-stolen-key-keeps.md).

**How it showed.** In a test of the check alone, a volume that was dated before its edge's key passed without a tag, even as a longer form of a later volume that the edge held. It would have replaced that.

**Cause.** Only the date said whether a tag was due, and the backup gives the date.

**Fix, in part.** A volume also needs a tag if it ends no earlier in its stream than one from after the key that the edge holds.

**What is left.** Events from before the key can still be forged, as can those of a stream of which the edge holds no later volume, as after a lost disk. The edge's own older volumes have no tag, so refusing them would lose events.
The whole fix was not built:

1. The edge reads each older volume, and stores it again with a tag.
2. A backup fetches a volume again if the edge lists it with another tag. The digest must cover tags, so that a disk which was put back is mended.
3. Once no keeper lists an untagged volume, the edge sets its key's `Since` to zero.

**Cost.** One pass over the edge's later volumes for each older one that it fetches. Speed was not measured.

**Tests.** `TestAnEarlyDateDoesNotSpareAVolumeOfLaterEventsItsTag`, `TestKnownIssueAVolumeThatClaimsToEndBeforeItsEdgesKeyNeedsNoProof`.

**A second attempt,** once [7 was the lowest version](../lowest-version.md). I had hoped that the exception served only running clusters of version 6, and demanded a tag of every volume.
A converted edge that then lost its disk got back 1,139 of the 18,034 events in a folder of 0.7.0, and 1,133 of 18,028 in one at version 5. Its honest backups' volumes have no tag under the new key.
So that was undone, and `TestTheBackupsOfEachFeatureVersionRestoreAWipedEdge` now fails for it. The three steps above are still what a fix needs, and were not built.

**A third attempt,** by a model tester, built the three steps in about 110 lines. They are in `experiments/events/retagging.patch`, with the stories below.
A volume's label names the key that tagged it, so a start need not read every volume to find the untagged ones. The digest covers that name. The key gets a flag in place of a zero `Since`, so that an edge whose disk was put back still knows which volumes to tag again.

| Story, in the simulator | The edge lists that every volume needs a tag | Events after it then loses its disk |
| --- | --- | --- |
| No fault, on the three archives below version 7 | Yes | All come back. |
| One backup is cut off from the edge | No, so the gap stays | All come back. |
| One backup is put back to before the upgrade, and the other loses its disk | Yes | 1,139 of 18,031 come back from the archive of 0.7.0, and 1,133 of 18,026 from the one at version 5. Without the demand for a tag, all do. |

It was undone because of the last row. That honest backup offers just what a thief would, so the fix trades a forgery, which needs a stolen key, for the loss of confirmed events, which needs none.
It also rewrites up to `copy_size` of volumes on three disks for each edge at `finish-upgrade`, which was not timed. An edge with no volume never asks its backups what they have, and so never listed the flag in these runs.
What is still missing is an operator's order to accept untagged volumes. With that, an edge could refuse them without losing them.
