# The checker asked a merge to undo a Release

**Found by** chaos seed 41001361, as `copy-erased`. The edge was right, and the checker was wrong.

| Time | Event |
| --- | --- |
| 1.64 s | The first incarnation last changes id30. |
| 2.27 s | The second acknowledges its Release, and loses its machine 22 ms later, before a backup has that. |
| 2.90 s | The third, which has restored id30, is cut off from both backups. |
| 3.29 s | It acknowledges a Modify of id30, and is wiped while still cut off. |
| 3.89 s | The edge starts on the second one's folder, merges a copy, and keeps id30 released. |

The copy has id30 only as the first incarnation left it. The folder and the copy were both written before the Modify, so no edge can tell
this history from one without it, where to restore id30 would undo a Release.

**Cause.** `Owed` goes by id. The lost Modify made id30 owed again, and with it the copy's older record, which had been released.

**Change.** A record also counts as merged if the log that writes over the copy held that very change, by its stamp, and then released the id in a frame
that was written while its process had a caller's Release of that id open. A log's own word still excuses nothing, and a copy that has the Modify is owed as before.

**Test.** `TestOnlyACallersReleaseOfTheSameChangeStandsForAMerge` has this case, which fails under the old rule, and six near it that must not pass for a merge.

**What is left.** The same false alarm can come if the writer has the Release only from another backup's copy. No seed has shown that.

**Wrong guesses.** The Release was first taken for unanswered, since the trace of its answer names no id, and the Modify was taken to be in the copy.
To let any earlier incarnation's Release end what is owed would have been shorter, but would pass a merge that drops a Modify which the copy does have.

**Second reading.** Another model read the change, and planted no bugs. It lets one more case pass: a record whose very change a caller has released. No promise covers that record, so the old rule was wrong to demand it.
