# Four limits that nobody had tried to lift

## Reservations that each need the other's room

Two edges hold 6 Gbps each on two links of 10, and their paths change places. Each edge moves its own reservation in its own log, so one of them moves first.
The other may be cut off at that moment, and must go on confirming what it has where it has it. One link then holds 12 Gbps. Taking that reservation off its link beforehand would break promise 2.
So there is no fix between edges. Within one edge the mover could swap the two in one frame, and does not: that was not built.

The row was wider than the fault. It takes both links having less room than any reservation that waits. With room for one, full paths change places piece by piece: `TestFullPathsChangePlacesThroughTheRoomOfOneReservation`.
So lowering one reservation for a moment is enough, and nothing need be released.

## Clumps on a link that is not thin

Eight edges share a link with 1.3 Gbps free, and any of them may get twenty requests of 25 Mbps within 5 ms, which is less than a refill. To admit them it must hold 500 Mbps beforehand, and only two can.
Until the clump comes, a history in which it comes to a third edge looks the same to every node. This is the thin link's argument with a clump for a request, and it has no fix.
The test took the edges in a fixed order, which a policy could in principle learn. It now draws the order.

Measurements agree that little is left: late refills cause under 2% of false rejects, and an oracle with true rates and free messages removed a quarter to a half of them in four scenarios.

## A channel counts once for each edge

Whether two edges' viewers share one stream on a link depends on where the network copies it. A multicast tree carries it once. A gateway that copies it for each access node carries it twice.
Both have the same topology and the same calls, and counting once overbooks the second. So there is no fix without the operator's word.

With that word, an edge that decides alone can take a first viewer without slack only if the channel's room is kept whether or not another edge still watches. That is what `lineup` does.
Handing back the double charge afterwards would need each channel in the ledger, and a commit for each first and last viewer. It was not built.

## Over 10,000 edges

I raised the limit to 25,000, and placed networks of one shape with a steward machine for every 25 edges. Each is one run on a busy machine.

| Edges | Paths of each | Placing, CPU | The plan | An edge's outline |
| --- | --- | --- | --- | --- |
| 10,000 | 8 | 35 s | 1.9 MiB | 0.5 MiB |
| 20,000 | 8 | 134 s | 4.5 MiB | 1.0 MiB |
| 20,000 | 20 | 137 s | 9.5 MiB | 1.1 MiB |
| 20,000 | 50, as in the scenarios | The file passes the limit on values. | | |

Nothing in the formats stops a sparse network of that size. But placing grows with the square, and [the simulator takes 23 GiB at half of it](ten-thousand-edges.md), so no such fleet was run, or could be checked here.
A higher number would only move the row, and promise what nothing has shown. It was undone.
