# A stream's Reserve outlived its Release

**Found by** a model tester of the clients, with `stream-holds-reserve-past-release.py`. It was in no release.

**How it showed.** Beside a bulk load on 120 streams and syncs of 100 ms, 3,893 ids with a confirmed Release were admitted up to 81 s after it.

**Cause.** Since streams [wait for room](load-is-refused.md), what they have sent lies unread at the edge with no bound in time. A Release on another connection goes by it, and the id's dead minute runs out.

**The fix.** The edge dates the bytes of a stream as they arrive (`rpc/arrivals.go`). A Reserve that it has had for over 30 s when its turn comes gets `resource_exhausted`, and takes nothing. The rest of its batch is applied, and the stream goes on.

Ending the stream would leave its caller unsure of every operation. Turns by weight would shorten the wait and bound nothing, and a group of 64 KiB for each of 256 streams can decode to 800 MB.

**Test.** `TestAReserveThatWaitsLongInItsStreamIsRefused`. In the tester's case none of 8,000 is revived now.

**Cost.** A stream that is over 30 s behind has its Reserves refused, where they were slowed. What the sender has yet to send is not dated, so a Reserve that waits for a minute in its own queue is late like any other.
