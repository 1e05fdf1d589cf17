# An old cluster folder signed the wrong certificates

**Found by** model testers.

**How it showed.** In a backup from before edges had moved or been added, `cert renew` succeeded, and nodes then could not start or were refused by callers. In one from before a new CA, `cert gateway` signed with the dropped one.

**Cause.** `cert renew` asked the cluster only for its CA and its revocations, and `cert gateway` asked nothing.

**Fix.** All three signing commands ask. `cert renew` and `cert issue` refuse if the running topology would give a node another certificate, and say how the folder catches up. `cert renew` also [refuses while no node answers](../a-stale-folder-signs.md), unless it is told that the folder is current.

**Cost.** `cert gateway` waits for nodes that do not answer. A renewal out of the nodes' reach needs `--yes`.

**Tests.** `TestAFolderFromBeforeAnEdgeWasAddedRenewsAllOnlyOnceItHasCaughtUp`, `TestAFolderFromBeforeAChangeOfCASignsNothing`, `TestNothingIsRenewedUnaskedWhileNoNodeAnswers`.
