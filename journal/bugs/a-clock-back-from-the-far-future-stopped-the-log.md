# A clock that came back from the far future stopped the log

**Found by** a model tester.

**How it showed.** A wall clock was 150 years ahead for 2 s. The edge never saved again.

**Cause.** Past the year 2157 Go's times have no monotonic reading, so the next sync stayed due then.

**Fix.** A log's deadlines fall due when its time goes back.

**Cost.** None.

**Test.** `TestAClockThatGoesBackHoldsUpNoSync`.
