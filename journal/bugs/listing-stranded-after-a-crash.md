# A crash at the end of a brief cut left a listing stranded

**Found by** reading [the earlier fix](events-say-less-than-happened.md), which left it open.

**How it showed.** A listing showed 1,000 reservations as stranded, the link came back, and the edge crashed while it gave their events. The rest never got one, so a reader's copy said stranded for good.

**Cause.** That a route had been listed so was only in memory. A start guessed it for the routes that were still astray, and these no longer were.

**The fix** (`edge/listed.go`). The log has a note when a listing first shows a route so, ahead of that listing's answer, and another behind the last event that takes it back. A base restates the marks.
A mark is a hash of the route's key, since the log's numbers for routes begin again at each base.

One bit for the whole edge would be less code, but a crash during any long cut would then give every reservation an event. Clearing a mark only when its route is next bound, as before, would repeat the events at every start.

**Test.** `TestEventsTakeBackAListingAfterACrashAtTheEndOfABriefCut`, which was the known issue's, and now also starts the edge again to see that nothing repeats.

**Cost.** Two new kinds of note in the log, of 8 bytes for each route. The first listing during a cut waits for a sync. After such a crash some reservations get their `KIND_CHANGED` twice.
