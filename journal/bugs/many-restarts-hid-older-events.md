# Many restarts hid older events

**Found by** a model tester.

**How it showed.** After 260 clean restarts an export lacked 2,009 of 2,520 events, and said nothing.

**Cause.** A start may begin a stream of events, and the log named only the last 256. A reader was told of nothing before those.

**Fix.** The log names 1,024, and each volume's label names the stream before its own, so the chain reaches as far back as the volumes do. A stream gets its volume after 512 starts at the latest. A reader is told `NOT_KEPT` of what lies before the chain. A longer list in the log would only have moved the limit, since every base restates it.

**Cost.** Up to about 30 KB in each base, on an edge that has started so often, and 35 bytes in a label from feature version 7.

**Left.** Earlier labels name no stream, and nothing else tells such a volume from a lost tail's. A volume that every node has lost ends the chain too.

**Test.** `TestRestartsHideNoEventInSilence` and `TestEventsOutlastAnyNumberOfStarts`.
