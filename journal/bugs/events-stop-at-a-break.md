# `headroom events` stopped at a break and exited with 0

Found by a model tester. After a power loss, `events --after` showed the events before the loss, and neither the later ones nor `out_of_range`.

It took a short page for the last, so that it would end on a busy edge. But only an empty page says that a reader has caught up. A page is also short at the end of a broken stream, and where an edge that has
just started holds events back. Each of those happens once, so the command now ends at an empty page or at the third short one in a row. It also gives its cursor if the edge is unavailable.

`TestEventsEndWellOnlyAtThePresent` failed before. Cost: up to two more calls, and an error where held-back events used to be left out in silence.

The client's `List` and `WatchEvents`, the benchmarks, the audit, the example and the recipes do not go by a page's length.

**A merge breaks the stream many times**, as a model found by reading. A cursor on a broken stream then gets a short page after each break, so the command could still exit with 0 before the present.
At the third short page it now asks `List` for the present stream, and reads on to `out_of_range` if its own is another. The test's story of a merge failed before. It costs one more call on a busy edge.
