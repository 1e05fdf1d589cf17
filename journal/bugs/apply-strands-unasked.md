# `apply` strands sessions without asking

Found on real processes by model testers: `readded-link-is-down` and `apply-strands-unasked` in the `plans` cases, and `returning-path-strands-unasked` by a model tester of the operator's tools.
In each the rehearsal took what it could not see for harmless.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A link that is added again comes back down, and 30 of 30 are stranded after "none would be". | The rehearsal read states from the cluster's view, which leaves out removed links. | `GetPlan` gives them by number, and `apply` says that the link comes back down. |
| 70 of 80 are stranded at an edge that paused for 2 s. | Edges that did not answer were only a footnote to other warnings. | It asks if such an edge would lose a path or have one altered. |
| A removed path's name returns over a full link, and 40 of 50 cannot renew. | Only the old plan's paths were compared, but reservations follow a name. | Added paths are rehearsed too. |
| Found by reading: the links of a steward without a leader counted as up. | | It asks if reservations would move to one. |

Asking whenever any edge is silent was rejected: one dead edge would make every script give `--yes`, which silences all other warnings too. That first left one case: a removed path's name
that returned to an edge which did not answer counted as an addition. Only that edge knows whether the name is in use, so `apply` now asks whenever a silent edge's own paths change in any way.
Remembering removed names in the plan would ask less often, but grows with the plan's history, and knows nothing of paths that an earlier release removed. The cost is that a script which adds a path to a silent edge needs `--yes`.

Adding a path now costs a question to each edge. The test is `TestApplyAsksBeforeItMayStrandSessions` in `cli`.
