# A reader waited too briefly for a lender

**Found by** a model tester, who compared the code's 7 s with the manual's 10 s. Borrowing is new since 0.9.0.

**How it showed.** The backups of a full edge were paused for 9 s. After 8 s a reader was told that 100,095 events were gone.

**Cause.** A borrowed volume was asked for three times.

**Fix.** It is asked for five times, and last after 10 s.

**Cost.** A reader whose lenders stay silent learns of the gap 5 s later.

**Test.** `TestAReaderWaitsTenSecondsForPeersThatAreSilent`.
