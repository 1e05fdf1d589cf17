# Status blamed the wrong cause

Each of these came from reading one field of an edge's view as if it had one cause. The first and the last two showed on real processes, and the second was found in the code.

| The edge | `status` said | Cause | It now says |
| --- | --- | --- | --- |
| Its log had reached `copy_size`, on a sound disk. It renewed 60,000 reservations meanwhile. | That its disk was not saving, that it confirmed nothing, and to mend or replace the disk. So did the alert. | `diskStalled` is also set for a full log. | That the log has filled the disk or `copy_size`. The stewards get one bit for both, so the cluster's view names both causes. |
| Its disk saved the edge's log, but not a steward's. | That it was fenced. | Any hindrance of a ready edge was taken for a fence. | That it admits nothing new, and that its disk is not saving. |
| It was a fenced cluster of one, with a link 60% full. | That renewals go on, although each was rejected. | The sentence was older than the rule that restored reservations count against new quota. | That they go on only where a link has room beside the fence. |
| It waited for its home or a backup. | "Its start: .", "Reservations: 0" and "Backups: none", which reads like a total loss. | It printed the zeros of an edge that has yet to take a log. | Nothing of what it holds. |

`TestAnEdgesStatusSaysOnlyWhatIsSo` and `TestTheAdviceOnAStalledDiskAllowsForALogThatHasReachedCopySize` fail without the fixes.
