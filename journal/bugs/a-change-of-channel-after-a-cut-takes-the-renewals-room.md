# In doubt, a change of channel after a cut took the renewals' room

**Found by** a model tester, on real processes.

**How it showed.** Two sole links were 28% and 16% full. After a power loss the first was cut. One of each channel's two viewers then changed channel. All 35 changes were admitted, and 30 of the 70 viewers lapsed.

**Cause.** If the viewer renews first, `renewalsBeforeSwap` looked for the other restored viewers on the new link, where they did not lie yet.
If it does not, and they come by another path, `keptFor` looked for them only on the first link of its own.

**Fix** (`streamToRenew` in `edge/restored.go`). Both now look at each route of the group's restored members, and count those that will come to the link.
A channel that has come already would then count twice, so `alreadyFlowing` takes that off.

**Tests.** Three stories of `TestAChangeOfChannelAfterACutLeavesTheRenewalsRoom` fail without the fix, with 48 of 112 viewers lapsing. `TestAChannelThatHasFollowedACutCountsOnceAgainstChangesOfChannel` fails without either part.

**Cost.** After a cut in doubt, a change of channel waits behind the renewals, as it does without a cut. A channel that flowed on the link before its path came there still counts twice against it.

**What is left.** A group whose restored members lie on more than eight routes is still looked for only where they lie, since no step may grow with a group's routes (`TestKnownIssueAChangeOfAChannelOnNinePathsTakesTheRenewalsRoomAfterACut`).
