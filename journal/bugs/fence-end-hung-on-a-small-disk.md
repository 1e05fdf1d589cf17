# An edge on a small disk never carried out `fence end`

**Found by** a model tester, by reading. The simulator then showed it.

**How it showed.** An edge whose disk was too small to compact returned after `fence end`, and did not become ready.

**Cause.** Dropping its reservations waited for space, as a renewal does. Expiries, which would have made space, waited for the drops.

**Fix.** Drops use the space that the disk keeps for ends, as expiries do.

**Cost.** None is known.

**Test.** `TestAForfeitIsCarriedOutOnADiskTooSmallToCompact`.
