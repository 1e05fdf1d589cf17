# Doomed sessions starved those of a mended link

**Found by** a model tester, with `doomed-sessions-starve-those-of-a-mended-link`.

**How it showed.** One client had 30,000 sessions on each of two links that were down. One link was mended 3 s before the first expiry, and over 5,000 of its sessions lapsed.

**Cause.** Repeats that renewed nothing kept over half of the places in batches.

**The fix.** Each repeat that is renewed moves eight more of its link's sessions among those that have not been refused. While repeats renew nothing, those get 15 places in 16.
Moving all of a link's sessions at the first success would let a link that renews a few and refuses most crowd out the sound ones.

**Cost.** Beside a backlog of sound sessions, refused ones are tried less often until one of them succeeds.

**Test.** `TestDoomedSessionsLeaveTheirPlacesToThoseOfAMendedLink`.
