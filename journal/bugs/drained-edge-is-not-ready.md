# A drained edge kept ceasing to be ready

Chaos found it, as `stuck` in seed 34026783 at 61cdf96a. It was a regression of a fix in [new-node-heeds-the-original.md](new-node-heeds-the-original.md).

**How it showed.** Under a steward with one member, a draining edge lost its account once in every `max_ttl + lease`, with no fault. It was not ready until it had checked in again.

**Cause.** A lone member renewed no horizon for a draining edge, in case it is the original of a clone that has reclaimed that edge's quota. So it reclaimed the account itself.

**Fix.** It renews an account that holds nothing, since that horizon covers nothing. A draining edge returns all its quota as its reservations end.

**Test.** `TestALoneMemberKeepsADrainedEdgeCheckedIn` fails without the fix. The seed passes, although it no longer replays the same steps.

**Cost.** None. An edge whose last reservation runs right up to its horizon may still check in once more.
