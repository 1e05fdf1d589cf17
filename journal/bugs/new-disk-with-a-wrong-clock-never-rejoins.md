# New disk with a wrong clock never rejoins

**Found by** a model tester, on real processes of f3e7481d.

- **Takes:** one of three steward machines gets an empty disk and has a wall clock 1 s off. Any time later, one crash.
- **Seen:** after 25 s `status` lists the members `m0,m1,m2`, with only a Note that m0 "may not be able to lead". It has no replica. When m1 is killed the steward has no leader, and 15 of 15 sessions lapse.
- **Runs:** 4 of 4 (1 s and 600 s). The control loses none, in 2 of 2.
- **Cause:** `hosting.Born` stays zero until the clock is trusted (`updateDuty`, node/duty.go). So `mayYetFound` in `slot.receive` (replica/slot.go) withholds `RaftGone` for good. The leader keeps the dead founder as a voter, and `candidates` (replica/repair.go) never invites a node that has a seat.
- **The same mistake (inferred):** `mayFound` also needs `Born`, for a steward that is added or refounded.

**Fix.** The node [borrows the time](../wrong-clocks.md#borrowing-the-time) of two sure peers, which has the costs.

**Test.** `TestAnEdgeThatBootsWithAWrongClockServesByItsPeersTime`, and the case `new-disk-with-a-wrong-clock-never-rejoins`.
