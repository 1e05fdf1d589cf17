# Each crash cost a fence while the log of plans was damaged

**Found by** the simulator, with seed 60082094.

**How it showed.** An untrusted disk's log of plans was damaged, and the node's folder had the current topology. Every crash of the process then put the edge in doubt again, until a newer plan came.

**Cause.** The damage is kept on purpose, as [evidence](../recovery-verdict.md). The boot mark had no way to say that the last process had found it too, so it always contradicted the log.

**Fix.** The mark can list "damaged" as the log's end. A process lists it only once its run has checked in and a frame of the edge's log is synced after that. By then the mark accepts no end of the edge's log from an earlier run,
so the only run that can be resumed is one that began without the lost plans. A crash before that finds the damage as new. Saving a newer plan drops the entry, so later damage is new too.
The log stays damaged on disk, and replicas see it as before.

**Cost.** None. An earlier release that reads such a mark finds the log contradicted, as it always did. Removing the `.damaged` folder by hand now contradicts the mark, and costs one fence at the next crash.

**Tests.** `TestDamageToTheLogOfPlansCostsOneFence` fails without the fix. `TestNewDamageToTheLogOfPlansIsNotHiddenByACrash` and `TestDamageMatchesOnlyFromItsAcceptanceUntilAFrameIsSaved` hold the other side.

**What is left.** The simulator's checker still excuses the doubt of any start that finds this log damaged, so only those tests would notice a relapse.
