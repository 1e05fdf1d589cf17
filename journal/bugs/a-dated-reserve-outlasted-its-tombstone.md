# A dated Reserve outlasted its id's tombstone

**Found by** a model, by reading [what dates had left](../dated-reserves.md#what-is-left).

**How it showed.** A copy of a Reserve came over a minute after the Release of its id, and was admitted, although its `made_at` showed its age.

**Cause.** The edge read dates only in the minute after a lost disk.

**Fix.** It refuses a Reserve of an unknown id whose date is a minute old, as it would refuse a dead id. Any Release that followed the call is younger than that, so the tombstone and the date leave no moment between them.
The Go client, the gate and Rx had given new calls the time of the edge's last rejection, which is up to a minute old. That date now runs on at 7/8 of their stopwatch, which no slew takes ahead of the edge's.

**Cost.** A caller that keeps one date for over a minute needs a new id, even if the first was never admitted. That includes a dated call from before a lost disk which arrives just as the edge's minute ends.

**Test.** `TestADatedReserveRevivesNoIDHoweverLateItIs`, and `TestANewCallsDateKeepsUpWithTheEdgesClock`.

**What is left.** An undated copy has the same bytes as a new call, and our own clients date calls only when an edge asks. `TestKnownIssueAnUndatedReserveThatIsOverAMinuteLateRevivesItsID` shows it.

**A second reading,** by another model. The edge's tests now send a request undated once its date is 59 s old. That is as strict as before, since only a tombstone can then refuse it.
