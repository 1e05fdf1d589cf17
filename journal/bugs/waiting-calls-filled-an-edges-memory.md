# Waiting calls filled an edge's memory

**Found by** a model tester.

**How it showed.** 1.3 MiB of requests took an edge of 128 MiB to 275.

**Cause.** The names in a request had no limit, and waits were counted by number.

**Fix.** A name may have 128 bytes, as in a topology. Each 512 bytes of a request's lists count as one more operation.

**Cost.** Fewer requests with long lists may wait at once.

**Tests.** `TestARequestsNamesAreLimitedAndCounted`.
