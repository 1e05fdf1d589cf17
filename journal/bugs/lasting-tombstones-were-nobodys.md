# After a break, one tenant could fill the edge with lasting tombstones

**Found by** a model tester, reading [tenants' shares](../tenants.md) beside [lasting tombstones](../lasting-tombstones.md).

**How it showed.** For `max_ttl + lease` after a break, a tenant can name a revision of the tail with any id, be admitted, and release. Or it can release ids that never were.
With a `copy_size` of 2 MiB, six rounds of either left another tenant room for about 200 reservations, where it had 4,553 by itself.

**Cause.** A tenant was charged for each tombstone for 70 s, and these last for hours. Each minute it seemed to hold nothing, and took its share of what was left.
The bound on made-up Releases goes by memory and not by the log, and a made-up Reserve passes it by.

**Fix.** A lasting tombstone counts against its tenant until its time. Those times are rounded to an eighth of their length, so a tenant needs about nine counters.

**Test.** `TestATenantIsChargedForItsLastingTombstones`.

**Restarts.** A tombstone's record does not name its tenant, so at first those that a start found were nobody's, and each restart let a flood take its share of the rest again.
Where there are tenants, the log now has a note for every 64 of a tenant's tombstones that share a time, and each base restates the counts (`TestATenantIsChargedForTheTombstonesThatAStartFinds`).
Naming the tenant in each tombstone would be exact, but would make all of them larger in memory. Charging every tenant for all that a start finds would shut out the flood's victims. Neither was built.
