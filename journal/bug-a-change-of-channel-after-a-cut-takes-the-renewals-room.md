# In doubt, a change of channel after a cut takes the renewals' room

**Found by** a model tester, on real processes. It is still open.

**How it showed.** Two sole links were 28% and 16% full. After a power loss the first was cut. One of each channel's two viewers then changed channel. All 35 changes were admitted, and 30 of the 70 viewers lapsed.

**Cause.** If the viewer renews first, `renewalsBeforeSwap` looks for the other restored viewers on the new link, where they do not lie yet.
If it does not, and they come by another path, `keptFor` looks for them only on the first link of its own.

**Why it stays.** No fix was built, for lack of time. One needs to know, for each group, which links its restored members will come to.

**Test.** `TestKnownIssueAChangeOfChannelAfterACutTakesTheRenewalsRoom` shows the first cause.
