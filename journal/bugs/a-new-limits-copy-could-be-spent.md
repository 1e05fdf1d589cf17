# An edge could spend the copy with which a new class limit starts

Found by chaos, in [the refused work](../the-refused-work.md).

A new limit starts with a copy of each edge's quota of the link, which may be more than the whole limit. The line also says that the limit drains. But a statement that had been overtaken gave its totals and not that word.

**Fix.** Quota that comes on a draining line marks its share as draining in any order, and what is not in use goes back in the same step.

**Cost.** None is known.

**Test.** `TestAnEdgeNeverHoldsSlackOfANewLimitThatDrains`.
