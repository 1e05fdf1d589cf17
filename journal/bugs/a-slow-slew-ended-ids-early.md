# A slow slew ended ids early

**Found by** a model tester.

**How it showed.** A cut-off edge whose wall clock gained 150 ppm called an id ended 400 ms before its expiry.

**Cause.** The time follows a wall clock that gains slowly, since the stopwatch may be the one that loses.

**Fix.** An id has ended only once the stopwatch too is within 100 ms of its expiry (`Clock.Passed`). Until then calls about it give `unavailable`, a Release works, and a List is incomplete. That is also the cost for an edge whose stopwatch loses: at 50 ppm, 80 ms for each id after an hour's cut. Clocks that both gain still end ids early by the stopwatch's drift.

**Test.** `TestACutOffEdgeThatFollowsASlowSlewEndsNoIDEarly`.
