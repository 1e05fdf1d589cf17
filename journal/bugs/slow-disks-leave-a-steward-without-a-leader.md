# Slow disks leave a steward without a leader

**Found by** a model tester, on real processes of 9f70c727. **It is open.**

**How it showed.** With 1.1 s for each flush on all three members, there was no leader for 28 to 34 s of 50.

**Cause,** by reading. A sync of over 1 s makes a leader unfit, and `considerHandover` passes the lead to a follower that is just as slow.

**To try.** If a stall is the only cause, hand over only to a quicker member.

**Test.** `slow-disks-leave-a-steward-without-a-leader`.
