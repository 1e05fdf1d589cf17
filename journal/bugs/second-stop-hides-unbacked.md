# A stop that no backup had heard of gave status 0

**Found by** a model tester of the core, with `second-stop-hides-unbacked.py`. It is a gap in status 4, which no release has.

**How it showed.** A cut-off edge stopped with 4. Started and stopped again, it gave 0, and the documented replacement of its disk lost 100 of 100 admits and revived 100 released ids.
After a trusted disk's power loss, the only stop gave 0.

**Cause.** The status was worked out only for a run that writes a close record. A run that no backup has vouched for writes none.

**Fix.** Such a run gives 4 if its log holds anything of a run that could admit. A new folder that has restored nothing still gives 0.

**Option set aside, by reasoning.** Giving 0 if a backup has the earlier close. A backup that answers vouches for the run within a moment, and is sent the new run's frames, after which its copy is not closed.

**Test.** `TestAStopBeforeAnyBackupHasAnsweredSaysToKeepTheFolder`. Three of its four cases fail without the fix.

**Cost.** An edge that is stopped before any backup has answered gives 4, even if they all have its last close.
