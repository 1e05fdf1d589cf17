# Two fast clocks of three ended reservations early

**Found by** a model tester.

**How it showed.** Two running nodes were stepped two hours ahead, and freed a reservation that had an hour left. So did a cluster of one that booted with such a clock.

**Cause.** Each confirmed the other's wall clock, as after a freeze of both, although the third denied it.

**Fix.** [Such a leap waits](../wrong-clocks.md#a-leap-that-no-stopwatch-saw), and does not count toward a ttl.

**Test.** `TestTwoFastClocksOfThreeEndNothingEarly`, `TestClocksThatAreAllSteppedAheadEndNothingEarly` and `TestAClusterOfOneThatBootsWithAFastClockEndsNothingEarly`.
