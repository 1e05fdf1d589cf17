# After `max_ttl` is lowered, long reservations cannot follow their path

Found by a model tester on real processes: `lowered-max-ttl-blocks-moves` in the `plans` cases. After `max_ttl` went from 4 h to 1 h, a path moved to an empty link of a steward that was new
to the edge. All 8 of its reservations stayed stranded, against the dry run's word, and the path then carried 1,800 of 1,000 Mbps.

A new account's horizon was the new `max_ttl + lease`, and no reservation may outlast its horizon. Now a check-in says when the edge's last reservation expires, and the horizon
covers that, up to the longest that any plan has allowed.

- Giving every new account that longest horizon needs no word from the edge, but would freeze a dead edge's quota for the old `max_ttl` ever after.
- Taking the time from the edge's other accounts fails after a reboot, when they check in together.

The book keeps the latest expiry that it has seen since the start, released or not. So until that time a dead edge's quota may stay frozen under its new steward for as long as under its old ones.

The test is `TestReservationsFromBeforeALowerMaxTTLMoveToANewSteward` in `edge`.
