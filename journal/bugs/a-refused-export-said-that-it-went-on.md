# A refused export said that it went on

**Found by** a model tester, on real processes. [An earlier fix](../unsynced-targets.md) caused it.

**How it showed.** While a full NATS account refused every event, the export logged "the export goes on" each second.

**Cause.** A check of the stream that passed was taken for the end of the trouble with deliveries.

**Fix.** Checks and deliveries each have their own record of trouble.

**Cost.** A server that is down is warned of twice.

**Test.** `TestACheckDoesNotSayThatRefusedEventsGoOn` fails without it.
