# Calls that waited for room killed an edge, or outlived their Release

**Found by** a model tester of the clients: `queued-batches-kill-edge.py` and `queued-reserve-outlives-release.py`. Neither was in a release.

**How it showed.** With syncs of 100 ms, one Batch on each of 400 connections ran an edge of 384 MiB out of memory in 12 s. Beside such a load, up to 20,097 Reserves
that had timed out and been released were admitted all the same, as late as 96 s after the Release.

**Cause.** [An earlier fix](load-is-refused.md) made a call at the load limit wait on its connection's reader. It waited decoded, where nothing counted its memory.
The calls behind it lay unread for as long as the load lasted, while a Release on another connection went by, and the id's dead minute ran out.

**The fix** takes that queue out. A unary call or Batch at the limit is refused at once, as in the release. Streams still take turns and are not refused: they are few, and each has a window.

These were weighed and not built:

- A limit on each call's wait bounds nothing, since a connection's backlog waits for the sum of them.
- A queue for single calls alone cures the memory. But enough connections still leave one of them a smaller share than it sends.
- A budget of waiting for each connection, renewed when its socket is empty, would be sound. A steady flood may never empty its socket, so it would be refused as well.

**Test.** `TestACallAtTheLimitHoldsUpNothing` replaces the test of the queue, which asked for the opposite.

**Cost.** `busy-core-refuses` is open again: with more than 2,048 unary calls under way at a busy core, some get `resource_exhausted`. A refusal takes nothing, and the Go client repeats the call.
It has since been [fixed without a queue](busy-core-refuses.md).
