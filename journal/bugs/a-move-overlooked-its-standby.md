# A reservation was stranded although it fitted with its edge's standby

Found by chaos, in [the refused work](../the-refused-work.md).

A move may use what its edge keeps ready for its class. But it asked the steward for no less than its whole rate, and so got nothing.

**Fix.** It asks for the rest. In the test's network, moves of 835 to 865 Mbps were stranded before, and now fit.

**Cost.** None is known.

**Test.** `TestAMoveFitsWithTheHelpOfItsEdgesCushion`.
