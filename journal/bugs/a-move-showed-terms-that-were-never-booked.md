# A move showed terms that were never booked

**Found by** a model tester, on real processes (`moved-event-overbooks.py`).

**How it showed.** A stranded member of a 200 Mbps group changed to an 8 Mbps channel, which took it to its protection link of 100 Mbps. `KIND_MOVED` showed 200 Mbps there.

**Cause.** [An earlier fix](events-say-less-than-happened.md) gave such a change two events, the first being the move on the old terms. That is true only if the new terms include the old.

**Fix.** A change that lowers the rate or changes the group gives `KIND_CHANGED` first, and then `KIND_MOVED`. Both show the new terms on the new links. A reader that reroutes on `KIND_MOVED` still gets one, and none hides a change of terms.

**Test.** `TestAMoveShowsOnlyTermsThatWereBookedOnItsLinks` fails without it.

**Cost.** The order of the two events now depends on the change.
