# The lead tried each unreached member in turn

**Found by** a model tester, on real processes.

**How it showed.** An edge was cut off from four machines of five, and got new quota after 9.6 s.

**Cause.** It suspected a member only once that had led, and each led for 3 s.

**Fix.** An edge that is sent to a leader suspects every member, and is rid of them all if it gets in touch within half a second. The case now takes 4.4 s.

**Cost.** An edge that stays out of touch for longer pings each member once, which may take a handshake, and goes on pinging the silent ones.

**Test.** `TestTheLeadGoesStraightToTheOnlyMemberThatAnEdgeReaches`.
