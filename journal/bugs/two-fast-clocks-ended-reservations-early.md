# Two fast clocks of three ended reservations early

**Found by** a model tester.

**How it showed.** Two running nodes were stepped two hours ahead, and freed a reservation that had an hour left.

**Cause.** Each confirmed the other's wall clock, as after a freeze of both, although the third denied it.

**Fix.** [Such a leap waits](../wrong-clocks.md#a-leap-that-no-stopwatch-saw).

**Test.** `TestTwoFastClocksOfThreeEndNothingEarly`.
