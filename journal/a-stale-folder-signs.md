# A cluster's folder from a backup signs bad certificates

A folder that was restored from before a `cert revoke` signed certificates that were already revoked. One from before a change of CA signed with the dropped CA.
A running node keeps its old certificate, so nothing showed until its next start, perhaps months after an unattended `cert renew`.

| Option | Outcome |
| --- | --- |
| `cert renew` needs the cluster's answer. | Not built. It could not mend a cluster whose certificates have all expired. |
| A node keeps its last good key on its data disk. | Not built. It puts the key into every copy of that disk, and only puts the failure off. |
| **`cert renew` asks up to twelve nodes, and goes on if none answers.** | Chosen. It takes the running plan's counts of revocations, and refuses if all that answer show a CA that is newer than any in the folder. |

Only the counts are taken from the answer, never its authorities, so no node can put a CA into the operator's files. One node that shows a known CA is enough to go on, so that a single machine cannot block renewals.

`cert issue` has [since come to ask too](wrong-answers-to-operators.md).

A node shows its certificate even when that has expired, so the first option's fault was only in asking for the plan. `cert renew` now refuses if no node shows one, unless it is given `--yes`.
It cannot refuse for good: a cluster of one whose `node.pem` is damaged has no node that could answer. `cert issue` and `cert gateway` still go on, since they are needed before a first start, and a new folder shows any fault at once.
Both known-issue tests stay for those cases, and for a folder whose admin token has been revoked, which sees certificates but gets no plan.
