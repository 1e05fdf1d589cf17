# A refill erased the standby's only copy

**Found by** one model tester in the code, and shown by another on real processes.

**How it showed.** A paired site was cut off. The leader's process crashed and started again, and a moment later its disk died. All 500 admits since the cut were lost, although the standby had synced them and never had a fault.

If the standby's process crashed instead, the pair answered nothing until the cut healed.

**Cause.** The crash left the standby one unanswered frame ahead, so it was refilled. A refill began by emptying its log.

**Fix.** [The old log stays](../asking-all-who-may-know.md#a-refill) until the new one is whole, and the standby takes over with it.

**Cost.** Room for two logs during a refill. It needs feature version 9, since 0.9.0 cannot read such a log.

**Tests.** `TestALeadersDiskThatIsLostInARefillCostsNothing` and `TestALogThatWasBeingReplacedIsThereForABreak`.
A test that demanded no takeover from half a refill now demands one from the log before it: `TestAHalfThatRebootsWithPartOfARefillTakesOverWithItsOwnLog`.
