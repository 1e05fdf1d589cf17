# A node whose clock was outside the certificates did not say so

**Found by** model testers, beside `wrong-clock-leader-refuses-edges` in the `fleet` cases.

**How it showed.** An edge rebooted with its wall clock 60 days slow. It completed no handshake, and said that it was waiting for "a peer to confirm its clock", as if it were cut off.

**Cause.** Only a peer's reply could dispute a clock, and none can arrive.

**The fix.** A calling node sends its certificate only after it has accepted this node's, by its own clock. If that is out of date by the clock here, the two clocks disagree (`Identity.ClockDisputed`).
The edge then waits for "its clock to agree with its peers'", in `status`, `/healthz` and every `unavailable`, and its rejections are those of a suspect clock. This withholds no trust, so a forged call could change only the words.
A peer's certificate that seems expired would not do as the sign, since it may really be.

**Tests.** `TestANodeLearnsFromACallThatItsClockIsOutsideTheCertificates` and `TestAClockThatHearsNobodyIsDisputedOnTheHostsWord`. On real processes, the cause and `retryAfter` changed as above.

## What has no fix

A rejected *Reserve* still reads `CATCHING_UP` there, and must. Every other reason says that no earlier attempt with the id holds anything, and an edge that has reached nobody since its reboot may be on an old disk that lacks one.
That is so at every start, whatever the clock.
