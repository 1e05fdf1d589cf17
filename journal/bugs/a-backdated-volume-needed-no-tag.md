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
