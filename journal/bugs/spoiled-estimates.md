# One slow refill or one refused request spoils an estimate

Found by model testers on real processes: `kp1-link-full-on-empty-link` in the `record` cases, and `stale-retry-after` and `refused-request-spoils-power-loss` in the `overlap` cases.
The first had been seen by the independent fault check, and its cause only guessed.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After an election, `LINK_FULL` on an empty link for over 600 ms | An ask that spanned the election was reported as the edge's refill time. That was the new leader's first sample, which it took whole and gave to every edge as part of `retryAfter`. An edge that has been refused asks again after four times that. | A Signal has the measured `Trip` apart from the time that slack must last, and the steward learns only from the first. The longest such answer is now 75 ms in 24 elections, against 67 with none. |
| 30 s after a slow spell, a `retryAfter` of 2.4 s, at which the Go client gives up | Each link kept the refill time of its own last ask, and the steward's word on the others' times. A wide band meant that there was no next ask. | A link takes its account's latest measure, which every renewal refreshes. A time that is over 3 s old counts as at most 200 ms, at the edge and at the steward. |
| One refused request for 9 Gbps made an edge hold its whole link, so a power loss dropped every session | A rejected rate became the peak, which was forgotten only after 60,000 requests, and the steward was not told then. | A rejected rate of over twice the peak counts only once the steward says that it would fit. A peak lasts ten minutes, and the edge reports its end. [The lean bound](no-room-to-renew.md) no longer yields to a peak. |

An old refill time is capped and not dropped. Falling back to the first guess of 10 ms would make the first retry on every quiet link of a wide network come too soon. With the cap, only a line that really takes over 200 ms pays, with one early retry.

Skipping only the requests whose verdict is `LINK_FULL` would not do. An edge's word of the free capacity may be old, so the first try of a hopeless request is often told that quota is on its way.

`internal/core/policy/ageing_test.go` has a test for each, and `TestSessionsRenewWhateverWasAskedForBefore` is in `internal/lab/sim/rig`. [The scenarios](../policy-fixes-measured.md) have the cost.

A large request that was really admitted still counts while it is among a link's last 32, however long ago those came. On a shared link that only widens a band, which a recall takes back.
