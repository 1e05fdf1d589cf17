# Viewers did not give way beside long bookings

**Found by** a model tester, on real processes.

**How it showed.** One class had hour-long bookings, and channels whose viewers each sent one Reserve for 3 s. Thirty seconds after a link was lowered to 500 Mbps it held 675, and still took viewers. After a fibre cut, urgent calls stayed stranded in the same way.

**Cause.** A steward chooses those that renew to give way first, since nothing else can be refused. Only an Extend told it who renews, so it gave a part of the cut to bookings that never asked.

**Fix.** While a link is being relieved, an edge also reports which streams new members ask for. Those give way after sessions that renew, and before the rest.
They do not count as renewing: viewers who ask for an hour and leave early would then take a part of the cut from sessions that free their room in seconds.

**Cost.** Two flags in a census, so the fix waits for `finish-upgrade`. A join costs more only on a link that is being relieved, which was not timed.

**Test.** `TestStreamsThatViewersJoinGiveWayBeforeBookingsThatNeverRenew`.
