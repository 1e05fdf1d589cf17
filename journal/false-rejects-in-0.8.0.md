# False rejects through the fixes of 0.8.0

Each figure is one run of `headroom sim --scenario NAME --edges 100 --seed 11`, in false rejects a million. None was on a link that is not thin.

| Scenario | 9f70c727 | With [a sole sharer's draws](bugs/own-uplink-held-too-little-or-too-much.md) |
| --- | --- | --- |
| `evening` | 2,704 | 2,840 |
| `kickoff` | 4,927 | 4,755 |
| `backbone` | 600 | 526 |
| `rings` | 1,058 | 992 |
| `longtail` | 4,727 | 4,656 |
| `calls` | 1,426 | 1,423 |
