# An edge never started while a late copy waited for an order

**Found by** a chaos sweep, as `stuck`: seed 1205342 of a build between two releases. No release has it.

**How it showed.** An edge with a proof waited for ever for "a backup to confirm that its disk is current", although both backups answered.

**Cause.** Three waits made a ring. A copy waits while a `fence end` order stands ([endings.md](../endings.md)). The order needs the stewards, and so a check-in.
A run is not vouched for, and so cannot check in, while a copy is on its way. It takes an order that leaves an earlier fence, a restart before the
stewards have carried it out, and a backup that comes back with a copy of that earlier incarnation.

**Fix.** A copy that has been fetched and waits only for an order no longer holds up the start. A start in doubt has no order, so this concerns only a run with a proof, for which
the copy is merely late. Its backup counts as a witness, since its receipt has been judged like any other. The copy is not written over until it has been merged.

**Test.** `TestAnEdgeStartsAlthoughALateCopyWaitsForAnOrder`, which is `stuck` without the fix.

**Cost.** None.

**Not chosen.** Merging the copy at once lets the order keep or drop reservations that the operator never saw. Leaving the copy out of `busy` is not enough alone: in the seed the other backup
had been wiped, so the late one was the only witness.
