# 0.8.0 damaged the logs of a folder that it then refused

**Found by** a model tester, on real processes. It upgraded a cluster, ran `finish-upgrade`, killed the nodes under load, and started 0.8.0 on one, as a rollback of the package would.

**How it showed.** 0.8.0 exited, as the manual says. In three tries of four the edge's log was damaged afterwards, and in two both of its copies were too. A cluster of one on a trusted disk did not come back in the 15 s that the test gave it.

**Cause.** 0.8.0 opens the logs before it reads the plan that it refuses. After a crash the logs are up to 5 s behind [their journal](../one-journal.md), which it does not know.
If a log was quiet, its seal named frames that only the journal had, so 0.8.0 set it aside. If it was busy, 0.8.0 sealed it short under a new run, and the replayed frames then counted for nothing.
The rolling test had stopped the edge cleanly, and a clean stop ends with a checkpoint.

**Fix.** The stamp is read before any log, and already had a format that earlier releases refuse. A node now writes that format at feature version 8, and uses its journal only once it has.
A third format was built first. It said nothing that the second did not.

**Cost.** After `finish-upgrade` the journal comes up to half a second later. 0.8.0 now names `stamp.json` as it refuses, and not the plan.

**Test.** `TestALoadedClusterRollsForwardAndBack` starts 0.8.0 after a stop and after a kill, and wants every byte of the logs unchanged.
