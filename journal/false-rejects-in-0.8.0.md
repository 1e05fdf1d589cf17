# False rejects through the fixes of 0.8.0

Each figure is one run of `headroom sim --scenario NAME --edges 100 --seed 11`, in false rejects a million. None was on a link that is not thin.

| Scenario | 9f70c727 | With [a sole sharer's draws](bugs/own-uplink-held-too-little-or-too-much.md) | And the fixes for [elections](bugs/election-called-a-link-with-room-full.md), [absent sharers](bugs/absent-sharers-kept-a-links-room.md) and [`links`](bugs/links-route-bound-by-an-uplink.md) |
| --- | --- | --- | --- |
| `evening` | 2,704 | 2,840 | 2,913 |
| `kickoff` | 4,927 | 4,755 | 4,881 |
| `backbone` | 600 | 526 | 564 |
| `rings` | 1,058 | 992 | 1,012 |
| `longtail` | 4,727 | 4,656 | 4,690 |
| `calls` | 1,426 | 1,423 | 1,365 |
