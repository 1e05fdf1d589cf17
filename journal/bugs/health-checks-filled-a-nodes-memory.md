# Health checks filled a node's memory

**Found by** a model tester.

**How it showed.** Unfinished calls with no token took an edge of 512 MiB to 736 in 3 s.

**Cause.** A message stopped counting once its handler had read it. One unread byte also kept a large buffer of the pool.

**Fix.** A message counts, at its decompressed size, until the handler returns. Small contents that wait leave large buffers. Reflection's streams are limited, and strangers get half of the pool at most. The same case peaked at 129 MiB, in one run.

**Cost.** One allocation for each call that has a goroutine, which was not timed. Quick calls have none.

**Tests.** `TestMessagesThatAHandlerHasTakenStillCount`.
