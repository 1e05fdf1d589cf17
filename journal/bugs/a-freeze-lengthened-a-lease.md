# A freeze and a power loss lengthened a lease

**Found by** a model tester, on real processes of 0.9.0. The journal had listed it as left.

**How it showed.** A cut-off edge with `trust_rtc` was frozen for 31 s of a lease of 40 s, and later powered off. After `fence end` it booted, and admitted from the quota that had been freed. A link was booked to 174%.

**Cause.** The battery clock ran through the freeze, but was tied anew to the frozen time each second.

**Fix.** Each sighting [carries what the time has lost](../what-the-time-was.md#the-freeze) against the battery clock.

**Cost.** None without a freeze.

**Tests.** `TestAFreezeAndAPowerLossDoNotLengthenALease`, `TestAnEdgeThatWasFrozenStillHasTheRestOfItsLease`.
