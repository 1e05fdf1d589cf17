# A reroute was taken for a swap of names

**Found by** a model tester, on real processes of f3e7481d.

**How it showed.** Two circuits had swapped names and kept their `was`. One was cut, and its paths were routed to the other. `apply` swapped the names back, so the sound circuit read as down, and 10 of 10 renewals were refused.

**Cause.** Paths and capacities that both changed places counted as proof of a swap back. A line-up that follows its route does the same.

**Fix.** Nothing counts as proof. The file is refused, with what to write.

**Cost.** A swap back always takes a third name, as the manual said already. Such a reroute needs `was` taken out first.

**Test.** `TestAFileWithTwoReadingsIsRefused`.
