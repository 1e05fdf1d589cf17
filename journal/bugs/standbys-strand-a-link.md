# Idle edges' standbys keep a small link under 95%

Found by a model tester on real processes: `idle-standbys-strand-a-link` in the `fleet` cases. The retrying callers of chaos met it again by themselves, with 11 edges on 40 Mbps.

With 24 edges on 64 Mbps and two bands, emergency calls got `LINK_FULL` at 93.4%. The standbys are meant to take 2% of a link, but each was raised to two calls of 64 kbps whatever that added up to, and none is ever recalled.

They are now raised only as far as 4% of the link in all (`sizeBands`). `TestIdleCushionsLeaveThePromisedFillOfASmallLink` in `internal/lab/sim/rig` shows it.

The cost falls on links with under 3.2 Mbps for each sharer and band. A standby is then less than two calls, and under 1.6 Mbps less than one, so an urgent call at a quiet edge may need a refill. The band itself stays reserved.
Recalling standbys for the top class would keep both promises, but a standby that can be recalled is gone when the cut comes, which is what it is kept for. Not built.
