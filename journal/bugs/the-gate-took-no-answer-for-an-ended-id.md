# The gate took an undecided claim for an id that had ended

**Found by** a model tester, whose checker compared each 204 with the edge's events: `gate-books-a-viewer-twice-after-a-stall`. 0.9.0 has it too.

**How it showed.** Viewers came back with two requests each, while a pair's leader waited 1.6 s for its standby and its home. Of 160, 15 were booked twice for a ttl, and 64 got an id such as `ID~again-1`.

**Cause.** The edge answered a claim with `unavailable`, inside a batch. The gate read any error there as an id that cannot be used, and admitted the next of the series. The viewer's other request meanwhile took its own id back.

**Fix.** The gate makes such a claim again, up to three times. Refusing the viewer at once would have been simpler, but these viewers had all been served before. My first fix went by the code alone, which `OVERDUE` has too, and so shut viewers out after a blackout. `TestViewersPassTheGateAtOnceAfterABlackout` caught that.

**Cost.** An edge that refuses every new reservation as unavailable, as with a full log, gets four claims for each new viewer.

**Test.** `TestAClaimThatTheEdgeCouldNotDecideIsMadeAgain`.
