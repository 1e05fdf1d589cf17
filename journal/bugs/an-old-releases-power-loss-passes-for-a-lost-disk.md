# A loss of power on 0.7.0 passed for a lost disk

**Found by** a model tester, in the last recorded check under faults.

**How it showed.** An edge of 0.7.0 lost power on an untrusted disk, started, and admitted again. It was upgraded seconds later, and then rejected every undated `Reserve` on an empty link until a minute after that start.

**Cause.** Only 0.8.0 leaves [the tombstone](../dated-reserves.md) which says that a break lost nothing. An edge that lacks it assumes the worst.

**Not fixed.** It was found too late to try, and the older log may not say why it broke. Nothing is lost or overbooked.

**Test.** `verify/known/cases/upgrade-after-a-power-loss-asks-for-dates.py`.
