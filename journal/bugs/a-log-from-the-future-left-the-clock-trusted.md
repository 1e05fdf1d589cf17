# A clock stayed trusted although a log proved it to be behind

Found by chaos, in [the refused work](../the-refused-work.md).

A process whose clocks had been frozen took a log with a later time. Its time stood still at the log's, but counted as confirmed, so ttls fell short.

**Fix.** Such a log withdraws the trust until peers have answered again.

**Cost.** Admits wait for that round trip.

**Test.** `TestALogFromAfterAHiddenFreezeWithdrawsTrust`.
