# A reboot with a wrong clock barred reads and releases

**Found by** a model tester.

**How it showed.** An edge that rebooted 5 s off answered every call with `unavailable`.

**Cause.** A start needs the time, and a node took that only from its own wall clock.

**Fix.** The node [borrows the time](../wrong-clocks.md#borrowing-the-time) of two sure peers, which has the costs.

**Test.** `TestAnEdgeThatBootsWithAWrongClockServesByItsPeersTime`.
