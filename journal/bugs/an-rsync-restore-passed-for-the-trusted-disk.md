# A restore by rsync passed for the trusted disk

**Found by** a model tester.

**How it showed.** A cut-off edge's folder was restored with `rsync -a` after a power loss. It continued with no fence, and a link of 1,000 Mbps had 1,500.

**Cause.** The stamp knew only its own identity and the anchor's. Neither had changed, so rsync left both alone.

**Fix.** The stamp also has the identity of each segment of the node's own logs (`nodedir/logfiles.go`). A segment that is another file, or whose times were set, makes the folder a copy. A restore of only the segments, in place and without their times, still looks like the node's own writes.

**Cost.** Two `stat` calls for each segment twice a second, and a new stamp when a log makes or first uses one. The previous release ignores the new field.

**Test.** `TestARestoreOfOnlyTheChangedFilesIsNoticed`.
