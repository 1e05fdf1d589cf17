# Load that should be slowed was refused

**Found by** model testers: `bulk-load-refused` in the `admission` cases, and `streams-are-refused` and `busy-core-refuses` in the `clients` cases.

**How it showed.** On a disk of 100 ms, one stream had up to 51,776 of 60,000 Reserves refused. So had 6,808 of 15 plain batches, which are within the stated limit.
On one core, 64 busy connections had 5% of their calls refused, and so had a quiet caller beside them.

**Causes.**

- The core refused at 8,192 waiting answers, and the API planned for 16,384.
- A call counted as waiting for quota if it *might* wait, and a stream's window left those out. With a `wait` in the topology that is every Reserve.
- Each stream could always add one group, so 40 streams had 40 times that.
- The API assumed that nothing piles up when the core is the limit. But connections that are ready together all get their slice before a sync is served.

**The fix.** The API alone has the limit. The core's lies beyond the sum of all that the API lets in, which the compiler checks. The node says which requests it has really kept, and only those leave the
count and the window. Streams take room from one semaphore, in turn, for five eighths of the limit, and are never refused. Any other call that finds no room waits for it, which frees the core for
the answers. It is refused only when nothing at all has been answered for half a second.

Raising the core's limit alone would have passed the first case. But a bulk load with a `wait` would then fill the room of the calls that do wait, and lose its waits to a slow disk.
Telling a busy core from a slow disk was not tried: whether answers come at all is what matters to a caller.

**Tests.** `internal/serve/server/queue_test.go`, and `TestAnEdgeTakesAllThatItsAPILetsIn` in `internal/core/edge`. In the three cases nothing is refused now, of 135,000, 240,000 and 391,672 operations.

**Cost.** A flood at a slow disk now waits in its connection, and so does a Release that is behind it on that connection. On a stalled disk the first refusal comes half a second later.

The queue for unary calls and batches has since been [taken out](calls-wait-for-room.md), so `busy-core-refuses` is open again.
