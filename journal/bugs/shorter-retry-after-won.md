# A shorter `Retry-After` replaced a longer one

**Found by** a model tester.

**How it showed.** A request that was told to wait 20 s came again after 2.

**Cause.** The last answer set the pause.

**Fix.** The later end stays.

**Cost.** None.

**Tests.** `TestAShorterPauseDoesNotReplaceALongerOne`.
