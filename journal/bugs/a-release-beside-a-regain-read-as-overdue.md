# A Release beside a successor's regain read as an expiry

**Found by** a model tester, on real processes (`release-beside-regain-reads-overdue.py`).

**How it showed.** In doubt, one Batch released an id's former holder and regained its successor. The edge lost power, and the successor ran out. The released holder could then be regained.

**Cause.** The former holder's ending had the stamp of the successor's entry. When that entry lapsed, the id's ending took the same stamp, and equal stamps read as overdue.

**Fix.** A holder's ending takes the last frame's stamp, as the end of an [evicted one](endings-at-the-wrong-stamp.md) already did.

**Options that were weighed and not built.** The ending could be marked as confirmed, but a merge also sets that mark on a holder's overdue ending. It could be put at the start of the run, but a stale copy's entry of the same run would then outrank it.

**Test.** `TestAReleaseInTheFrameOfASuccessorsRegainIsNoExpiry` in `core/edge` fails without the fix.

**Cost.** None in format or room. Endings that are logged already keep their stamps. By argument, the stamps can still meet if a carried entry lapses and is released in the very frame after its last change, and a copy that stops at that change is later read first. That has not been shown.
