# A BYE to another fork unbooked the call

**Found by** a model tester.

**How it showed.** The caller kept one fork and sent another a BYE, on an early dialog or twice after a 407. The call went on with no booking.

**Cause.** The example counted answers and BYEs, and never looked at which dialog a BYE was for. It also noted only one callee, so an abort could send its BYE to the fork that had gone.

**Fix.** The example keeps the tags of the forks that have answered. A BYE takes away its own, the call ends with the last, and a hang-up goes to each.

**Cost.** Some 100 bytes for each call, and a mark for a minute after its end. A restart still forgets the forks.

**Tests.** `TestAByeToAnotherForkLeavesTheCallReserved`, `TestAnAbortHangsUpTheForkThatTheCallerHasKept`.
