# An edge freed a reservation 8.5 ms before its expiry

**Found by** chaos, at seed 33000570 on 61cdf96a, as `unbacked-quota`.

**How it showed.** A restarted edge's time was 68 ms ahead, and that of the first peer to answer was 108 ms ahead, although both wall clocks were sound. The edge allowed for 60 ms.

**Cause.** The assumption is about wall clocks: all but one are within 50 ms. `Clock.Lead` applied it to the nodes' times, which run on stopwatches and do not follow a wall clock that is put right.
So both of two times can be off by more. `Lag` had the same mistake.

**Fix.** The bound also covers the distance to a sound wall clock (`offWalls`). One of any two is sound, so that is the second nearest among the node's own and those in its peers' replies.

Going by the farthest wall clock would have been simpler, but one wrong clock would then make all of its peers hold capacity for 250 ms after each expiry.

**Cost.** None while the times are as good as the wall clocks. In a cluster of two with one wrong wall clock, capacity is held for up to 250 ms.

**Test.** `TestBoundsCoverTimesThatAreOffTogether` fails without the fix, in both directions. The seed passes with it, but takes another course, so that shows little.
The test bench's peers now state their wall clocks, as real ones do.
