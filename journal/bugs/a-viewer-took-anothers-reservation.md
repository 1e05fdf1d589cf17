# A viewer took another's reservation

**Found by** a model tester, reading the gate and then trying it with curl.

**How it showed.** Two subscribers asked for one id at 15 Mbps on a link of 20, and both got 204. A third gave the id of an emergency call, and the gate lowered that from 8 Mbps to 1 kbps.

**Cause.** The gate took whatever was live under the id for the viewer's own. Ids come from viewers' URLs, and the web server has one token for all of them. The example hid this by putting the address into the id.

**Fix.** A live id whose owner is not the subscriber gives 403. `TestAViewerNeitherUsesNorChangesAnotherOwnersReservation` fails without it.

Admitting the second subscriber under the next id of the series would suit a viewer whose address changes. It was not built: a series may have only eight ids, so strangers could use it up, and an address in the id does the same job.

**Also changed.** A dead edge gave 503, which nginx shows as 500, although the gate's contract is 204 or 403. It now gives 403 with `Retry-After`.
The cost is that a player may give up on a 403 where it would have retried a 500. A request or token that is wrong keeps its 400 or 401, or a mistake in the web server would look like a full link.
