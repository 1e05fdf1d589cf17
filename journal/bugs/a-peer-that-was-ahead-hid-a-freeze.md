# A peer that had just been ahead could not show a freeze

Found by a model that went through the known issues, in [the refused work](../the-refused-work.md).

An edge may dispute the time once a second, so that a stolen key cannot stop admits. The pause also dropped an honest answer that showed a freeze, and ttls fell short.

**Fix.** A sound clock is at most 500 ms ahead. An answer that has gained on such a lead is heard, and up to ten such turns are borrowed from later seconds (`node/disputes.go`).

**Cost.** A liar gets a burst of ten disputes. Its rate stays at one a second.

**Test.** `TestAPeerThatWasJustAheadStillShowsAFreeze`. `TestAnEdgeThatKeepsGainingDisputesTheTimeAboutOnceASecond` holds the bound.
