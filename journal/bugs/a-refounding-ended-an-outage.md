# A refounding ended an outage

**Found by** a model tester, on real processes.

**How it showed.** `link-down` named the direction of a circuit that no path used, and the circuit got an outage. The only steward machine then lost its disk, and was refounded. Within 5 s the outage ended, and a film was booked on the cut fibre.

**Cause.** The leader that orders changes copies each steward's word on a link into the list of outages. It read "no word" as "up". Edges give a rebuilt steward its words back, but only those on links that they may hold.

**Fix.** An outage now has the time of the word that caused it, and only a later word ends it. That also covers a steward which has got back an older "up". A steward takes the word back from the outage when it adopts the plan, so the two agree again.

**What failed.** At first the leader that orders changes declared the link down again. That order needs an operator's token, and the leader has none. To let nodes give it without one would have widened what a stolen key can do.

**A wrong guess.** The first test passed without the fix. It asked whether the link was shown as down, which it is for any outage, and so ended before the leader's next look.

**Cost.** None for requests. No format changes, since the time goes in `MadeAt`.

**Test.** `TestAnOutageOutlastsTheBooksInWhichItsLinkWasDeclared` and `TestOnlyALaterWordEndsADeclaredOutage`.
