# The doors' tests shared one disk too many ways

**The problem.** From a fresh clone of 0.9.0, on a machine that ran nothing else, CI failed three tests in the first seconds of `verify/doors`. In each, a steward had no leader, or quota did not come.

**The first guess was wrong.** It was that a command gives up at an election. The commands already wait 10 s for a leader (`adminPatience`), and `link-down` failed after those 10 s.

**The cause.** `go test` runs the eight packages side by side, and `-parallel` is the number of cores *for each package*. On 32 cores that starts about 190 clusters at once, on one disk. A probe beside them rewrote one block and synced it, a hundred times a second:

| While | Slowest sync in each second | Slowest wake-up in each second |
| --- | --- | --- |
| The packages link their programs | 7 to 8 ms | 6 to 17 ms |
| The clusters run, with 32 tests for each package | 130 to 530 ms | 0 to 27 ms |

Other work shared the machine in that run, so 32 tests failed where a quiet machine had failed 3. Two of the three were among them. The wake-ups show that the disk was the limit, and not the cores. A founding needs some twenty syncs in a row, and took 7 s. A leader whose sync takes over 50 ms, and four times another member's, hands over on purpose, so leaders kept moving. The product did what it should on such a disk, and the tests had made that disk themselves.

**Options.**

| Option | Verdict |
| --- | --- |
| The folders in memory | It removes the cause, but no test would then meet a real sync. |
| One package at a time | `rx` alone takes minutes and is mostly sequential, so CI would near its 20 minutes. |
| A count of clusters across the packages, by file locks | A test that holds one cluster and waits for another can deadlock on a small machine. |
| Longer waits in the tests | That loosens checks, and hides the next such fault. |
| **A sixth of the cores for each package** | It is one flag, and no test changes. All packages together then run about as many clusters as `verify/e2e` does alone. |

`scripts/test.sh` has the last.

## One more test that failed now and then

`TestAStandbyIsAddedAndRemovedWhileItsEdgeRuns` failed once in two runs of CI on a quiet machine. One request at the gate got `NOT_LEADER`, 49 ms after the gateway had learnt of the standby and 28 ms after the leader was told to stop.

The error had the node's own words. A gateway that knows of a standby waits for the takeover, and otherwise uses other words. But it looks the edge up once for each request, and the gate's three calls took about 30 ms there. So the request had most likely begun before the gateway knew. That was read from the logs and the code, and was not reproduced.

The test already waited until the gateway knew of the standby, since nothing is promised before. It now also waits for the requests that are older than that. No check has changed.
