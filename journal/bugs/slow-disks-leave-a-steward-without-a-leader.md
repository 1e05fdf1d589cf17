# Slow disks leave a steward without a leader

**Found by** a model tester, on real processes of 9f70c727.

**How it showed.** With 1.1 s for each flush on all three members, there was no leader for 28 to 34 s of 50.

**Cause.** A sync of over 1 s made a leader unfit, and it passed the lead to a follower that was just as slow. Each election then took several syncs.
Also, an acknowledgement told how quick the disk had been *before* the sync that it waited for, so a slow follower looked quick.

**Fix.** A leader that is unfit only for a stall hands over once that has lasted four times as long as the follower's syncs, or 30 s. One that is stopping or draining leaves at once, as before.
An acknowledgement counts its own sync. An unfit leader gives its successor the time of two syncs to catch up: within 300 ms, a slow one never did.

**Tried.** A limit of 10 s. With edges as members their logs queue for one disk, a write took 6.6 s, and stalls overlapped. The lead moved in 3 runs of 6.

**Cost.** A leader whose disk hangs stays for up to 30 s if all its followers are slow too. Beside a follower that syncs within 250 ms it leaves as soon as before. Such a steward is still slow: a change takes 10 to 50 s.

**Tests.** `TestALeaderStaysWhileEveryDiskStallsAlike` and `TestSlowMembersReplaceALeaderThatCannotGoOn`, which both failed before.
`slow-disks-leave-a-steward-without-a-leader` had a leader throughout, in two runs on steward machines and four with edges as members.
