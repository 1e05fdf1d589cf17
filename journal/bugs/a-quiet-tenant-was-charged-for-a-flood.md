# A quiet tenant was charged for another's flood

**Found by** a model tester.

**How it showed.** A tenant whose events took 0.21 MiB of 32 got a `FLOODED` gap, and lacked up to 4,188 of 12,000.

**Cause.** A volume grows a block at a time, and each block was charged to the tenant of the event after it.

**Fix.** The block that is being filled counts towards the size.

**Cost.** None.

**Test.** `TestEachEventIsChargedItsOwnBytes`.
