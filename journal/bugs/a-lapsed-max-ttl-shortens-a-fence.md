# After a put-back, a refounding's fence ended before live reservations did

**Found by** a model tester, on real processes (`carried-max-ttl-shortens-the-fence.py`).

**How it showed.** `max_ttl` was lowered after a snapshot, and the old limit [lapsed](old-max-ttl-outlives.md). The fleet was put back, started by itself, and admitted under the long `max_ttl`.
After `put-back all` and `refound` the fence lasted for the short one, and a link of 1,000 Mbps had 1,800 admitted. The same happened when the newer plan came from a node that had not been put back.

**Cause.** `Plan.ReachEnds` says that no node can admit under the earlier limits any more. A put-back makes that false, and three places still believed it.

**Fix.**

- A refounding that carries the folder's plan drops the date, unless the nodes in reach have it too (`placement.Carry`). It also allows for their limits where those are higher than any that the folder knows.
- The horizon of a check-in covers the edge's last expiry up to the highest limits ever, lapsed or not.
- An edge that checks in with a refounded steward in doubt lengthens its fence to its last expiry (`CheckIn.Outlasts`). The leader decides that, so older entries replay as they did, and only under a plan with a date, which no earlier release keeps.

Dropping the date at every refounding would bring back fences of the highest `max_ttl` ever, in clusters that were never put back.

**Tests.** `TestARefoundingFencesByTheLimitsOfTheNodesInReach` and `TestARefoundedStewardCoversAnEdgesLastExpiryWhateverHasLapsed` fail without it.

**Cost.** After such a carry, doubts and refoundings go by the highest limits ever, until the file is applied again and those have lapsed.
Once `max_ttl` has been lowered, an edge in doubt that renews on other stewards' links before it checks in with a refounded one can lengthen that fence by up to `max_ttl + lease`. A ledger entry has one more optional field.

**What is left.** If the newer plan spreads from a node, nothing is carried. An edge that has admitted under the old one is then fenced too briefly if it stays silent for the short `max_ttl + lease`, or has lost those admits.
`TestKnownIssueASilentEdgeThatWasPutBackToALapsedMaxTTLIsFencedTooBriefly` shows it.
