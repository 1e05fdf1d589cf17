# A steward with a majority elected nobody, because a draining member answered no probe

**Found by** chaos seed 41007374, as `stuck`.

**How it showed.** Two of a steward's five members had lost their replicas. The other three ran and held every committed entry, but one of them refused every vote.

**Cause.** That member had restarted, and its vote floor named uncommitted entries that only one of the lost replicas had. A follower lowers such a floor once the others have answered a new probe.
But a second member was draining, and so unfit to lead. Since [the fix of a stop's exit status](disk-swap-in-two.md), an unfit member ignored every probe that might be a roll call. A follower's probe looks the same, so it never ended.

**Fix.** An unfit member answers again, and leaves `Recovered` unset unless the prober is recovering. A roll call counts no such answer, in the fifth release too. A follower's probe makes no use of that field.

**Cost.** None is known. No format changes.

**Test.** `TestADrainingMemberHelpsToLowerAVoteFloor` fails without the fix. The seed passes with it.

**The fix had a bug of its own.** A model tester failed the disk of an old leader that alone held an uncommitted entry (`dead-disk-keeps-vote-floor-up.py`). Four sound members of five elected nobody, and a session lapsed.
The old leader now answered with its log, so the others kept their floors for it, but it could save no term to campaign in. Its silence had hidden that by accident.
A member whose disk has stalled is silent to followers again, and any other unfit one answers. `TestAMemberWhoseDiskHasStalledKeepsNoVoteFloorUp` fails without that.
Our first version of that test passed without the fix, since a probe that straddled its heal went to a second round, which a stalled disk cannot answer.
