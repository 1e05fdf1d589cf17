# Only machines wrong clock ends all sessions

**Found by** a model tester, on real processes of f3e7481d.

- **Takes:** one steward machine, and a reboot with its wall clock 1 s off.
- **Seen:** 15 of 15 sessions lapse and every Reserve gets `CUT_OFF`. `status` says "Edges: 3 ok", shows m0 as the leader, and has only a Note.
- **Runs:** 2 of 2 (fast and slow). The control loses none (one run).
- **Cause:** `leader.hear` and `checkIn` (steward/session.go) renew no horizon unless the leader's clock is trusted, and a node never takes the time from peers that agree with each other.

**Fix.** The node [borrows the time](../wrong-clocks.md#borrowing-the-time) of two sure peers, which has the costs.

**Test.** `TestAnEdgeThatBootsWithAWrongClockServesByItsPeersTime`, and the case `only-machines-wrong-clock-ends-all-sessions`.
