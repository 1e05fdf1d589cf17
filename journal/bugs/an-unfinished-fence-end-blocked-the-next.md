# An unfinished `fence end` blocked the next

**Found by** a model tester, on real processes.

**How it showed.** An order was given while the steward had no leader, and a blackout followed. Every later `fence end --keep-restored` failed after 10 s, and no session could renew.

**Cause.** The edge repeats an old order's fences with each new one. The machines had forgotten their permits for those, and dropped the whole order.

**Fix.** A machine drops only the fences that lack a permit, and the command waits only for its own.

**Cost.** None. The old order's fences stand until they are named again.

**Test.** `TestAFenceWithoutAPermitKeepsNoOtherFromEnding`.
