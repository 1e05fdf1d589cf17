# An edge stood still for the rest of a long collection

**Found by** a model tester, who looked for calls that may block within a step, and read how Go changes its number of processors. It was never released.

**How it showed.** With 3,500 open connections, an edge on one core had a longest answer of 45 to 88 ms in each of six runs of 14 s.

**Cause.** An edge [keeps to one processor](../one-processor.md) until it has used 70% of a core for 20 ms. The step that saw this asked Go for the others, with the node's lock held.
Go makes that change only between collections, and a long collection is just what makes a quiet edge use a whole core. So the step waited for the rest of it, and so did every request.
A machine with one core had nothing to change, but Go stops the world all the same to go back from a number that was set to its default.

**Fix.** A goroutine of its own makes the change. An edge that has only one processor sets nothing.

**Cost.** None. The collection that makes an edge busy still has no core of its own.

**Test.** `TestAStepDoesNotWaitForACollectionToGiveItProcessors`.
