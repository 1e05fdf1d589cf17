# A leader that serves nobody keeps the lead

Found by model testers on real processes: `leader-cut-from-edges`, `leader-without-time` and `leader-without-time-at-first-start` in the `stewards` cases,
`leader-cut-off-from-edges` in the `record` cases, and `wrong-clock-leader-refuses-edges` in the `fleet` cases.

## How it showed

One steward machine lost its way to the edges and kept its followers. Every session on its links lapsed, and a restart did not help, since the first seat takes the lead back.
The same followed when the first seat booted while its four clock peers were down, and, for each edge that reconnected, when its wall clock was 60 days off.

## The causes, and the fixes

Fitness knew of a node's stop, its disk and a disputed clock. It did not mean that the node could serve.

| Cause | Fix |
| --- | --- |
| A clock that no peer has answered is not disputed, so its node was fit. It checks nobody in and renews nothing. | Such a node is `Unready`. It is not handed the lead, and passes on one that it has won after 300 ms. |
| Raft keeps a leader that reaches its followers, and they sent the edges back to it. | The edges bear witness, and the lead goes to the member that the fewest miss. [The design](../edges-bear-witness.md) has the options. |
| TLS judged certificates by the raw wall clock. | It goes by the node's time while peers confirm that (`pki.Identity.CorrectClock`). |

The testers' trial made an untrusted clock `Unfit`. But every node starts with one, and an unfit replica waits a second longer to campaign and refuses an invitation to join.
That would slow every cold start, and keep a steward short of a member that could vote. So `Unready` is a degree of its own.

## Tests

`internal/lab/sim/rig/fitness_test.go` cuts the leader from all edges, from one, and each way alone, restarts it, and heals the cut. It also has a member with no time, four members that are all cut off,
and edges that are cut off from everybody, which must move nothing. `TestPeersAreJudgedByTheConfirmedTime` is in `internal/host/pki`.

## What it costs

Refills resume 3.9 to 4.5 s after such a cut, and about 6 s later for each further member that the edges cannot reach. While the cut lasts, each edge that it touches sends two pings and two messages a second.

## What is left

A node that *starts* with a wall clock outside its peers' certificates has no confirmed time to go by, and reaches nobody. It leads nothing, but its callers get `CATCHING_UP` and not `CLOCK_SUSPECT`.
`status` does not name a member that edges miss; each edge's log does.
