# A dropped sync of a new file fenced a trusted edge

**Found by** a model tester, on a drive that dropped the data of one sync.

**How it showed.** The drop struck a spare segment, which held no record, or the stamp. After a later power loss the edge did not go on alone, and was fenced. A trusted disk is promised to survive one dropped sync.

**Cause.** Only frames were saved twice. A segment with no header passes for a damaged part of its log, and an unreadable stamp for a copied folder.

**Fix.** A new segment's header, and every file that replaces another, are written and synced twice.

**Rejected.** A start could pass over a segment that is all zeros. But a segment whose records were lost with it looks the same.

**Cost.** One more sync for each new segment, stamp or replaced file. None is on a request's path. A volume of older events was left with one sync, which [was wrong](a-dropped-sync-lost-a-volume.md).

On a quiet machine, seven runs by turns before and after this change alone gave these medians and ranges:

| | Before | After |
| --- | --- | --- |
| p99 at 25,000 reserves a second, untrusted, ms | 7.4 (4.9 to 9.0) | 7.1 (4.8 to 11.1) |
| The same, trusted | 7.7 (6.4 to 11.7) | 8.6 (6.0 to 10.9) |
| `init` of 400 edges, s | 0.38 (0.33 to 0.44) | 0.53 (0.45 to 0.58) |

**Test.** `TestADroppedSyncOfANewSegmentDamagesNoLog` and `TestAFileOutlastsOneDroppedSync`.
