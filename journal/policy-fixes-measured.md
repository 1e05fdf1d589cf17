# What the fixes to the policy cost

These are the six scenarios with `--edges 400 --seed 11`, one run each, on cadb773 and after the fixes for [retries](bugs/retries-deadlock.md), [estimates](bugs/spoiled-estimates.md),
[renewals](bugs/no-room-to-renew.md) and [returns](bugs/cut-off-edge-returns-slack.md). Nothing was tuned for them.

| Scenario | False rejects a million | Of those, on links that are not thin, in all | After one retry, in all | Rebalancing messages a request | All messages a request |
| --- | --- | --- | --- | --- | --- |
| `evening` | 1,792 to 1,770 | 0 to 1 | 0 to 0 | 0.42 to 0.56 | 1.30 to 1.42 |
| `kickoff` | 2,703 to 2,663 | 3 to 3 | 0 to 1 | 0.56 to 0.73 | 1.62 to 1.77 |
| `backbone` | 10,334 to 10,450 | 2 to 0 | 8 to 10 | 0.64 to 0.89 | 1.67 to 1.91 |
| `rings` | 10,170 to 10,094 | 0 to 0 | 0 to 1 | 0.95 to 1.28 | 2.17 to 2.48 |
| `longtail` | 6,963 to 6,815 | 0 to 0 | 0 to 0 | 0.50 to 0.70 | 1.44 to 1.63 |
| `calls` | 714 to 710 | 4 to 2 | 0 to 0 | 0.34 to 0.44 | 1.17 to 1.25 |

False rejects move by -2.1% to +1.1%, which one seed cannot tell from no change. Messages rise by 7% to 14%, nearly all because an edge now asks before it returns slack.
The scenarios did not show the bugs: their callers retry only once, and none asks for most of a link. The grid was not run again.
