# Chosen ids shared a key

**Found by** a model tester, who read that the default tenant's ids and groups are keyed by xxh3, and had no collision.

**How it showed.** One takes no search. xxh3 multiplies two words of the input, each masked by a known constant, and also adds them. If the second word is the first masked by both constants, moving one bit from one to the other keeps the product and the sum.
Such pairs exist in valid UTF-8. One id then read, changed and released the other's reservation, and two groups counted as one. An id that matches a given key, such as a tenant's, was not found, but nothing in xxh3 rules it out.

**Cause.** The edge took equal keys for equal names.

**Fix.** A call whose key leads to a live reservation with another id or tenant gets `invalid_argument`. Every group is keyed by SHA-256, since no log has those keys.

Keying ids so too was not built. Logs and copies hold ends and tombstones by key alone, so these cannot be converted, and an edge would have to look up both keys for as long as any copy has one.
So an id can still bar another that has its key, while it is live or dead.

Keying every id by SHA-256 was tried for 0.9.0, and undone. The chosen id then barred nothing, but an earlier release's folder no longer opened as it was written: `TestFencesThatWereEndedStaySo` failed on its listing.
Looking up both keys would not close the hole either, while the old key of a tombstone is honoured. It needs a mark in each edge's log from which on only the new keys count, set when the last old tombstone has passed, and the same in every copy and volume. That was not built.

**Cost.** A second lookup for each call, and SHA-256 in place of xxh3 for the default tenant's groups: 171 ns against 22, as [measured before](../tenants.md).

**Tests.** `TestAnIDWithAnothersKeyDoesNotReachItsReservation`, `TestGroupsWithChosenNamesCountApart`, `TestKnownIssueAChosenIDBarsAnotherWithItsKey`.
