# NATS could lose events unnoticed

**Found by** a model, while it fixed the export.

**How it showed.** A stream that synced later than 150 s lost events for good. So did one that restarted behind a lasting connection, if another publisher filled the lost sequences.

**Cause.** The export forgot its oldest receipt after 150 s, and a new receipt replaced the last before that was checked.

**Fix.** The state file keeps the last receipt that counted as synced. If the stream ends before it, or has another event in its place, all that the edges keep is sent again. After a silence of 150 ms, no new receipt counts until the stream has shown the one before. I first looked for a leap in the sequences, but another publisher can fill exactly the lost places.

**Cost.** Up to six questions to the stream after each such silence (not measured). A stream that is made anew under its old name gets every kept event again.

**Left.** A user who may only publish sees nothing but sequences, and those look sound. Nor does an old receipt show anything if its place has been filled and emptied again.

**Test.** `TestAStreamThatSyncsLateGetsAgainWhatItLost` and `TestAnotherPublisherHidesNoLoss`.
