# On a stream, an Extend overtook the Reserve before it

**Found by** a model tester, with `stream-overtakes-wait` in the `overlap` cases. One stream sent a Reserve with a `wait` and then an Extend, for each of 300 ids. All were admitted, and about 200 Extends got `not_found`.

**Cause.** An operation was held behind a waiting one only within one batch, and the Go client gives each stated `wait` a batch of its own.

**The fix.** A request carries the number of its stream, and the edge holds a stream's Extend or Get behind that stream's waiting request for the id. Reserve, Modify and Release end the wait, as before.
A set of waiting ids in each stream would have done too, but under a topology's `wait` it costs every Reserve a map entry. Holding them behind anybody's request would let one caller delay another's Get.

**Tests.** `TestAStreamsReadsAndExtensionsFollowItsEarlierBatches` in `internal/serve/server`, and `TestARequestFollowsOnlyItsOwnStreamsWaitingOne` in `internal/core/edge`.

**Cost.** The batch that holds such an Extend waits too, and if it has no tag, so do the responses behind it.
