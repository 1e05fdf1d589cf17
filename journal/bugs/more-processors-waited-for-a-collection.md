# An edge stood still for the rest of a long collection

**Found by** a model tester, who looked for calls that may block within a step, and read how Go changes its number of processors. It was never released.

**How it showed.** In a test, a step went on only after the collection had ended, five times of five. With 3,500 open connections, an edge on one core had a longest answer of 23 to 88 ms in twelve runs, with a median of 59.

**Cause.** An edge [keeps to one processor](../one-processor.md) until it has used 70% of a core for 20 ms. The step that saw this asked Go for the others, with the node's lock held.
Go makes that change only between collections, and a long collection is just what makes a quiet edge use a whole core. So the step waited for the rest of it, and so did every request.
A machine with one core had nothing to change, but Go stops the world all the same to go back from a number that was set to its default.

**Fix.** A goroutine of its own makes the change. An edge that has only one processor sets nothing.

With the fix the longest answer was 13 to 166 ms, with a median of 38. The machine's host was busy, most of all in the four runs that took over 55 ms, so those figures prove little.
The p50 was higher in each pair of runs, by 0.1 to 0.8 ms apart from the worst pair, for no cause that was found. It should be timed again on a quiet machine.

**Cost.** The collection that makes an edge busy still has no core of its own.

**Test.** `TestAStepDoesNotWaitForACollectionToGiveItProcessors`.
