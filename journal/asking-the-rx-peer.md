# Asking the Rx peer about a doubtful call

## The problem

Four known issues had one cause: the edge holds something, or has lost it, and only the peer knows whether a call needs it.

1. Both gateways tried an admit and got no answer. Each took the other's stamp for a grant.
2. A request came late, after a lost disk had taken the call's admit and its end. It has the same bytes as a new call.
3. A raise went unanswered, and stayed booked.
4. A call of a lost tail is aborted, although it could be reserved again.

A Re-Auth-Request is the one question that a Diameter server may ask. Its answer tells whether the peer has the session, and no more.

## What was built, for the first two

A gateway doubts a call if it has left an admit of it unanswered, or has admitted it in the minute after its edge lost a disk.
Once the call has stayed unchanged for 5 s, the gateway asks. At 5002 it releases the call, on condition that the revision is still the one that it asked about.

| Rule | Why |
| --- | --- |
| Only 5002 counts. | Kamailio 5.6 never answers this request, and other peers may refuse it. A leak is the safe side. |
| It waits 5 s. | The peer's retry may still be at the other gateway, and a peer may not own a session that is pending. |
| It asks only on the connection that brought the request, and never through an agent. | A peer that has restarted says 5002 for calls whose media go on. |
| The release is marked as an undoing. | If another gateway has granted the call without a write, that one aborts it, so no call goes on unbooked. |

It costs one request for each doubtful call, and nothing otherwise. In the fake fleet the first leak now lasts about 10 s from the edge's return, and not the lifetime.

**Left: an admit whose gateway crashed.** No gateway doubts it. The other one would have to ask about every call that it did not grant, which adds a request to each call. The restarted one has only a new connection.

## What was tried for the third, and undone

The answer says nothing of rates, and TS 29.214 has no peer follow it with an AA-Request. So we tried without the peer.
The gateway kept the old terms, and put them back if the edge still showed its own stamp. That took the raise back, and 3,000 seeds of the fault test passed.

But an edge beside a fence renews and takes no new group, so a second gateway can grant the peer's retry without a write. The first then lowered a call that had been granted 580 kbps to 80.
We had the second gateway owe a write, and abort the call if it found the raise gone. That closed it, until a test stopped the second gateway too: the call then went on at 580 with 80 reserved, and nobody knew.
It turned a leak into an overbooking, so it was taken out. The Kamailio example does not have this leak, since it hangs up at a refused raise and the gateway then aborts the call.

## What was tried for the fourth, and not kept

A prototype kept each call's last reservations in the gateway. If the edge had lost them, it asked the peer, and at 2001 reserved them again by their revision. The call then went on, with no abort.

A second history looks just the same to that gateway and to the peer's answer. The other gateway had granted a raise to 580 kbps in the same tail, before the first had read of it, and then stopped.
The prototype reserved 80 kbps and aborted nothing, where today the call is aborted. Only a peer that states its rates again could tell the two apart, and Rx has no way to make it. So the abort stays.

**Tests.** `internal/serve/rx/doubt_test.go`, and `TestAnUnmarkedLateRequestIsUndoneOnceItsPeerDisownsTheCall` on real processes.
