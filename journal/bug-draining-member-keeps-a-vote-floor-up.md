# A steward with a majority elected nobody, because a draining member answered no probe

**Found by** chaos seed 41007374, as `stuck`.

**How it showed.** Two of a steward's five members had lost their replicas. The other three ran and held every committed entry, but one of them refused every vote.

**Cause.** That member had restarted, and its vote floor named uncommitted entries that only one of the lost replicas had. A follower lowers such a floor once the others have answered a new probe.
But a second member was draining, and so unfit to lead. Since [the fix of a stop's exit status](bug-disk-swap-in-two.md), an unfit member ignored every probe that might be a roll call. A follower's probe looks the same, so it never ended.

**Fix.** An unfit member answers again, and leaves `Recovered` unset unless the prober is recovering. A roll call counts no such answer, in the fifth release too. A follower's probe makes no use of that field.

**Cost.** None is known. No format changes.

**Test.** `TestADrainingMemberHelpsToLowerAVoteFloor` fails without the fix. The seed passes with it.
