# `apply` moved sessions to links that could not take them, without asking

**Found by** a model tester of the operator's tools, on real processes.

| Script | How it showed | Cause and fix |
| --- | --- | --- |
| `apply-strands-on-frozen-link.py` | A path was moved to a link that was mostly fenced, and 46 of 50 sessions lapsed. | The rehearsal left out frozen quota. The manual admitted that for a dry run, but the question rests on the same estimate. It now counts as taken. |
| `apply-strands-on-leaderless-protection.py` | A path whose own link was down was given a protection whose steward had no leader, and 20 of 20 lapsed. | Only the path's own links were checked. The route that would be in use is checked too. |

**Test.** Two rows of `TestApplyAsksBeforeItMayStrandSessions` fail without the fix. The scripts hold.

**Cost.** One more call. Frozen quota is still not counted against class limits, since the cluster's status does not give it by class.
