# Eight known issues get Go tests

**Problem.** Eight entries of the known issues and limits were shown only by Python scripts. Those imported five rigs that are not in the project, so their test was skipped in any plain clone. Five of the eight were also skipped whenever their bug did not show, and no test ran any script's control.

**Options.** The rigs could have been merged into one and brought in. That would have been a second way to start a cluster, cut it and call it, beside `verify/doors/rig`, and was not built. Each script became a Go test instead. Each test plays its story with and without its trigger, and fails unless the problem shows only with it.

| Test, after `TestKnownIssue` | Runs on | With the trigger |
| --- | --- | --- |
| `APowerLossEndsSessionsOnAFullUplink` | Real processes | 86 or 87 of 90 sessions lapse. |
| `APowerLossEndsSessionsAtHalfOfTheirClassLimit` | Real processes | 38 of 400 lapse. |
| `ATrustedDiskThatGoesBackInACutOverbooks` | Real processes and ext4 | 1,100 Mbps are booked on a link of 1,000. |
| `AStopOutlastsItsEightSecondsOnASlowDisk` | Real processes and ext4 | The stop takes 12.0 s. |
| `ALinkThatIsDeclaredDownSparesADeadEdgesCalls` | Real processes | None of 10 calls is aborted in 30 s. |
| `ASecondGatewayRefusesARefreshAfterALostDisk` | Real processes | The refresh gets 5063. |
| `AnUpgradeAfterAPowerLossAsksForDates` | Real processes, and 0.7.0 | An undated `Reserve` is still rejected after 15 s. |
| `ADistantStewardRejectsBelowThePromise` | The simulator | 488 of 8,589 requests are rejected below 95%. |

**What differs from the scripts.**

- The distant steward is simulated, so that a busy machine can neither cause nor hide its rejects. The simulator rejects 5.7%, and real processes had rejected up to 4.5%. The difference was not traced.
- The slow disk was a FUSE drive that took 6 s for each flush. The test puts the edge's disk image on a second file system, and freezes that one for 12 s. The edge then waits in a sync just the same, with no driver of our own. It exits with 4 after such a stall, so only the control checks the exit status.
- Cuts are made by the local cluster's own switch, and not by a firewall.

**A wrong guess.** The first version counted a session as lapsed if `Get` gave `not_found`. Beside a fence it gives `data_loss`.

**Cost.** `verify/known` takes about 35 s, and the longest test elsewhere takes as long, mostly in waiting. The scripts are kept in [experiments/cases](../experiments/cases/README.md).
