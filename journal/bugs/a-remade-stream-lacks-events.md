# A remade stream lacks events, or gets them out of order

**Found by** a model tester, on real processes of 9f70c727. **It is open.**

**How it showed.** A stream that was made anew under another name got 1 of 101 events, and `--once` exited with 0. One that was made anew under a running export got 101, 102, 1, 2 and so on.

**Cause,** by reading. The export does not always notice that the stream is another, and checks only after it has published.

**To try.** Keep the stream's name and time of creation in the receipt, and check them before the first event after a silence.

**Tests.** `remade-stream-silently-lacks-events`, `remade-stream-gets-ends-before-admits`.
