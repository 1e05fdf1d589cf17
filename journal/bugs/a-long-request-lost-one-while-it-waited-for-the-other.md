# A long request lost its quota while it waited for allowance, and the reverse

**Found by** chaos, at seed 340000207 on 6d1dc680. Under `short_ttl`, five callers that each wanted 34% to 92% of a link were all refused for 10 s, although the links were empty. A refill took about 100 ms.

**First guess, which was wrong.** Two links of one steward gave their turns to different edges, so it looked like a fault of the rule that lets the lowest id win. But one edge had all of its quota at 21.776 s, and was rejected 3 ms later.

**Cause.** A long request needs quota and long allowance at the same moment, and the edge kept each only while that one was the reason for the rejection.

1. An edge remembers a lack of allowance for one to two seconds. While the request waited longer than that for its turn, it was rejected for quota alone. When the quota came, the allowance looked idle, and the edge lowered it in that very step.
2. The next try was then rejected for allowance, which set no slack aside. The earlier hold ran out, and the edge returned the quota 54 ms before the try after that.

**Fix.** A rejection for allowance now holds the slack for the retry, as any other does, also for an atomic batch. And slack that is held for a retry no longer counts as idle allowance.
The edge does not know whether a retry will be long, so a short one delays a lowering too, by its own size and for as long as it is held.

**Tests.** `long_retries_test.go` has one for each half, singly and in a batch. Each fails without its half of the fix.
