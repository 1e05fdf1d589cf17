# A damaged spare segment sets its whole log aside

This bug is fixed where the damage lies within the first block.

**Found by** a model tester, by reading. A test on the store's simulated file system confirmed it.

**How it showed.** One bit flipped in the header of a segment that held no frame. The next start called the log damaged, although every saved frame was whole.
An edge then started as it does after any other damage to its log: in doubt, with what its backups have.

**Cause.** Only its pieces say whether a segment is in use, and they are found by the marker in its header.

**Fix.** A header holds only the marker and the size, so a start works both out from what is left (`wal/mend.go`). Either the stored checksum fits the file's length and
the header's or the first piece's copy of the marker, or a sound header is one byte away. The rest of the file must also begin with that marker, or be all zeros.
The segment is then read exactly as if its header were sound. None is ever skipped, so one that holds the newest frames gives them.

**Cost.** None for a sound log, and the format is unchanged. The header is not written again, so each start works it out anew, and says nothing of it.

**Tests.** `TestADamagedHeaderByteLosesNothing` and `TestTheNewestFramesAreReadBehindADamagedHeader` fail without the fix. `TestASegmentThatMayHaveLostTheNewestFramesIsDamage` holds the other side.
`TestCorruptionIsNeverTheEnd` demanded the verdict of damage for a flipped bit in a header, and now demands every frame there.

**A lost first block.** A spare that lost its whole first sector still set the log aside, since two histories left the same files:

1. The log ends in a full segment, and the device zeroes the first sector of the next spare.
2. One more short frame goes into that spare, and is synced and confirmed. A power cut takes the seal in the full segment, which is not synced, and the device zeroes the same sector.

Syncing the seal would tell them apart, at a second sync for each change of segment. The cheaper cure was to end the second history. Pieces now begin in the second block, as they already did on a trusted disk,
and a new segment gets an empty seal there, which gives its marker. It costs 4 KiB of each segment, and older programs read such files as ever. `TestASegmentThatLosesItsFirstBlockLosesNothing` covers spares and segments in use.

**What is left.** A segment that is zeroed further, cut short or unreadable may have had any number of frames, and is damage. So is one that an older program laid out, until it is used again.
