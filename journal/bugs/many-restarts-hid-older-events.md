# Many restarts hid older events

**Found by** a model tester.

**How it showed.** After 260 clean restarts an export lacked 2,009 of 2,520 events, and said nothing.

**Cause.** A start may begin a stream of events, and the log named only the last 256. A reader was told of nothing before those.

**Fix.** The log names 1,024, and a reader that begins at the oldest is told `NOT_KEPT` of any before them. The limit remains, since every base restates the list within a fixed margin of space.

**Cost.** Up to about 30 KB in each base, on an edge that has started so often.

**Test.** `TestRestartsHideNoEventInSilence`.
