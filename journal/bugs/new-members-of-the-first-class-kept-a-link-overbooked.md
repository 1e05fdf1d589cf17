# New members of the first class kept a lowered link overbooked

**Found by** a model, in the simulator.

**How it showed.** Nine channels of the first class, of 1 Gbps each, kept getting new viewers on a link that had been lowered to 3 Gbps.

**Cause.** To join a stream counts as a renewal, and the first of several classes is never refused one. So its streams never ended.

**Fix.** While that class alone is over the capacity, the steward's cut begins with it, and edges refuse its streams new members. Its sessions still renew, as promised, so the link drains as they end by themselves. Closing only some streams would free nothing if their viewers happened to stay.

**Cost.** Meanwhile no stream of that class takes a viewer. No format changes, but the steward's leader and the edge both need this release. An edge that has restarted and is still cut off may not know of the cut.

**Test.** `TestNewMembersOfTheFirstClassKeepNoStreamAboveALoweredLink`. `TestTheFirstClassTakesNewMembersWhileOnlyLesserOnesMustGo` guards the other side.
