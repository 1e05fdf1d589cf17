# A session misjudges its expiry

Found by model testers: `session-outlives-expiry`, `session-born-lost` and `shared-backoff-starves-sessions` in the `overlap` cases, and `freeze-outlives-session` in the `fleet` cases. The tests are in `client/faults_test.go`.

**A slow wall clock** kept `Done` open 6 s too long after a repeated Reserve, which does not renew. `ReserveResponse.expires_in` now says how long is left, and the client reads no wall clock.
Extending at once would need no field, but doubles the cost of every start, and has nothing to go by if the Extend is rejected. The field is not in `Reservation`, where it would make two answers about one reservation differ.

**A frozen edge** grants a ttl from a clock that stood still, and the session counted the whole of it. `edgeClock` keeps the bounds within which the edge's time has been seen to lie on the caller's stopwatch, and widens them by a thousandth for drift.
A reading that falls behind them is left out, so the stated expiry counts for only what it is worth. Two simpler rules fail. Going by how far the expiry moved keeps the delay of the slowest call for ever, which can be most of a ttl.
Going by the last reading alone is fooled by a call that spans the freeze. A reading that is too late, as after somebody else's longer Extend, must not lower the upper bound (`TestASessionOutlastsDriftAndSomebodyElsesExtension`).
If a caller's stopwatch is slewed faster than a thousandth, its sessions renew sooner, and one whose ttl is shorter than the whole slew is lost. A session that begins between a freeze and the edge's next word from a peer has nothing to compare with.

**A slow start** counted the ttl from before the first attempt, and so returned a session that was lost already. It now counts from the last. If that call took over half of what is left, `StartSession` extends once before it returns, or else fails.

**Refused sessions** went back to the head of the line, so the same 256 were all that was ever sent. They now wait in a line of their own, behind those that the edge has not seen. That alone is not enough where sessions fall due faster than the backoff's
1,000 a second, so a full batch of unseen ones does not wait while the edge answers. An outage in which it does not answer still costs one call for each pause.
