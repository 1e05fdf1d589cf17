# Two breaks in one nanosecond took one name

Found by chaos, in [the refused work](../the-refused-work.md).

An incarnation is named by its time, so two machines with one id could begin two histories that stewards took for one.

**Fix.** The run's random id adds up to 1 ms to the name.

**Cost.** A tail counts as up to 1 ms longer.

**Test.** `TestTwoBreaksAtOneInstantTakeDifferentNames`.
