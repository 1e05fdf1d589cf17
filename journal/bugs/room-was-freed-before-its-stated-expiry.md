# Room was freed before its stated expiry

**Found by** chaos, in seed 230016963. The fix for that covered only clocks that leapt, and the rest became a known issue.

**How it showed.** An edge's clock was 150 ms fast, and every other clock was then set to join it. It freed a reservation before the stated expiry.

**Cause.** The edge allowed for the lead that its time might have now, and not for the one that it had when it stated the expiry.

**Fix.** It [remembers its greatest lead](../what-the-time-was.md#the-lead) for as long as any expiry can last.

**Cost.** After a long cut or a wrong clock, expired reservations keep their room for up to 250 ms in place of 65, for at most twice `max_ttl + lease`. Below feature version 9 they do after any start too.

**Test.** `TestClocksThatAllJoinAFastOneEndNothingEarly`.
