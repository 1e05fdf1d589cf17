# A damaged spare segment sets its whole log aside

This bug is open.

**Found by** a model tester, by reading. A test on the store's simulated file system confirmed it.

**How it shows.** One bit flips in the header of a segment that holds no frame. The next start calls the log damaged, although every saved frame is whole. By the code, a spare that is cut short or cannot be read does the same, except that a backup's unreadable copy is tried again.
An edge then starts as it does after any other damage to its log: in doubt, with what its backups have.

**Cause.** Only its pieces say whether a segment is in use, and they are found by the marker in its header.

**Why it is not fixed.** These were weighed by argument, and none was built.

| Option | Why not |
| --- | --- |
| Ignore a bad segment if the others make a whole log | It may have held the log's end. Only a seal in the segment before says so, and that is not synced, so confirmed frames could go with no doubt raised. |
| Ignore one that holds only zeros | A segment in use that the device has zeroed looks the same, and a spare that has been used before holds old pieces. |
| Sync that seal before answering | It adds a sync to the answer at every change of segment, and logs of earlier releases would lack the guarantee. |

**Test.** `TestKnownIssueADamagedSpareSetsItsWholeLogAside`.
