# One edge's answers could fill a gateway's memory

**Found by** a model tester.

**How it showed.** It was read in the code, and shown with a fake edge that never finishes its answers. It takes a stolen key.

**Cause.** Each answer was bounded at 64 MiB, but not their sum.

**Fix.** One node's unfinished answers may take 128 MiB together, over all its connections. A call that passes that is `unavailable`.

**Cost.** Two atomic additions for a small answer, not timed. The bound does not fall on a small machine.

**Tests.** `TestOneEdgesUnfinishedAnswersAreBoundedTogether`.
