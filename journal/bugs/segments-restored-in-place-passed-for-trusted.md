# A log that was restored in place passed for the trusted disk

**Found by** a model tester, on real processes.

**How it showed.** After a power loss, a plain `cp` wrote a cut-off edge's saved log over its folder. It went on with no fence, and a link of 1,000 Mbps had 1,500.

**Cause.** Such a copy keeps each file's identity, and sets its times as the node's own writes do.

**Fix.** Each of the node's own logs has an empty file `anchor`, which the node never writes. The stamp holds its ctime, so a copy over the folder shows.

**Cost.** One empty file and one `stat` for each log. 0.7.0 ignores the file. A copy of exactly the segments and `synced` still passes, as a block snapshot does.

**Test.** `TestALogThatWasCopiedBackInPlaceWithoutItsTimesIsNoticed`.
