# `status` took a sample for the whole cluster

Model testers of large fleets found three cases, in the `fleet` cases. Each needs about a hundred nodes, which no test of the operators' service had.

| Case | How it showed | Cause |
| --- | --- | --- |
| status-misses-moved-steward | After stewards had moved to steward machines, 7 to 10 of 12 healthy edges called one leaderless and advised `refound`. | The search asked the founders, 8 sharers and 8 random nodes, and then reported that no replica is left. |
| reach-sample-sees-one-region | With 75 edges listed with their regions in turn, the minority offered `refound` and `fence end`, and the majority said that it was cut off. | 25 nodes at even steps of the plan's order were all in one region. |
| attest-misses-waiting-edge | With 72 edges dark, `attest e72` said that nothing waits, and exited with 0. Running edges were listed as silent. | Only the first 64 unheard nodes were asked, and the others counted as not answering. |

## The fix

A sample may find something, but may not show that there is nothing.

- The search asks the seats first, and every steward machine later. If nobody has shown a replica by then, it asks every node. Edges that founded a steward which has seats are not called members that lost their replica.
- The sample for "cut off" gives each region its share, and varies the place within each stretch. If it splits 10 to 15 or closer, every node is asked. That also mends a case that nobody had reported: of two equal halves, one saw 13 of 25 and gave the remedies.
- Every node that a steward finds silent, or of which nothing is known, is asked. The time allowed grows by 2 ms for each node beyond 64, up to 3 s, so that a queue of handshakes does not read as silence.
- `attest` asks each other edge of its target itself, because stewards notice a reboot only after a while. `GetEdge` has the new field `awaited_backups` for that.

Always asking everybody is simpler, but would have each open live page keep a connection to every node whenever one edge is dark. A random sample has no bad topology, but gives another answer at each look near a half.

## Tests and cost

internal/serve/operator/large_test.go: `TestAStewardIsFoundWhereverItHasMoved`, `TestEdgesThatHandedAStewardOverHaveLostNothing`, `TestOnlyASideWithAtMostHalfIsCutOff` and `TestAWaitingEdgeIsSeenBehindManyDarkOnes`. Each fails without the fix.

In a large outage one look dials every silent node, and can take 3.75 s where it took 0.75 s, beside the search. A healthy cluster costs what it did. The 2 ms are an estimate, and were not measured on 1,000 machines.
