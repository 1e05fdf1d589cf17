# New members of the first class kept a lowered link overbooked

**Found by** a model, in the simulator.

**How it showed.** Nine channels of the first class, of 1 Gbps each, kept getting new viewers on a link that had been lowered to 3 Gbps.

**Cause.** To join a stream counts as a renewal, and the first of several classes is never refused one. So its streams never ended.

**Fix.** While that class alone is over the capacity, the steward's cut begins with it, and edges refuse its streams new members. Its sessions still renew, as promised, so the link drains as they end by themselves. Closing only some streams would free nothing if their viewers happened to stay.

**Cost.** Meanwhile no stream of that class takes a viewer. No format changes, but the steward's leader and the edge both need this release.

**Test.** `TestNewMembersOfTheFirstClassKeepNoStreamAboveALoweredLink`. `TestTheFirstClassTakesNewMembersWhileOnlyLesserOnesMustGo` guards the other side.

## A cut-off edge took them all the same

An edge that restarted while cut off knew that the link drained, but not the cut, and took that for leave. So did one that was cut off between the two pieces of news.
Without a cut, those streams are now open only if this process has heard from the steward, has not found it silent since, and does not overfill the link with that class by itself.
Putting the cut into the boot mark was weighed and not built: it changes a format, and misses the second case.

**Cost.** Such an edge also refuses the members where lesser classes would have made the room. An edge may not find its steward silent before it next renews its horizon.

**Test.** `TestACutOffEdgeKeepsNoStreamOfTheFirstClassAboveALoweredLink`. Without the edge's own count, one seed of its second story still failed.

A second model reader found it stricter than the known-issue test that it replaced: it demands `LINK_FULL`, and adds a cut-off with no restart.
