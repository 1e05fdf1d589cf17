# Commands through a node with an old plan crashed it, or left nodes out

**Found by** a model tester of the operator's tools, on real processes. A node lags for a moment after every change, and for good while its disk is full.

| Script | How it showed | Fix |
| --- | --- | --- |
| `apply-crashes-a-lagging-edge.py`, `dry-run-beside-apply-crashes-an-edge.py` | An `apply`, even a dry run, made the node panic if the plan that it lacked had added a steward. cadb773 did not do that. | `askLeader` takes the plan from which its steward's number came. |
| `revoke-through-lagging-edge-omits-nodes.py` | `token revoke` did not name a newer edge that was cut off and still took the token. | A survey counts the nodes that only the newest plan has as unreached. |
| The same | `put-back all` passed over that edge, and exited with 0. | `all` and `region:` are refused if a steward has a later plan than the node that answers. That covers `fence end` and `attest` too. |

**Cause.** Each took numbers or lists from the node's own plan, and used them with the cluster's.

**Tests.** `TestANodeWithAnOldPlanFindsTheLeaderOfANewSteward`, `TestASurveyByAnOldPlanNamesTheNodesThatItMissed` and `TestASetOfEdgesIsNotTakenFromAnOldPlan` fail without the fix. The scripts hold.

**Cost.** A command on many edges that races an `apply` may have to be repeated.

**Once more.** The [new count of frozen quota](apply-strands-on-frozen-or-unheard-links.md) made the same mistake, as a model tester showed (`lagging-node-hides-frozen-quota.py`): it matched links by their names in a lagging node's plan.
`apply` now refuses such a node's word if anything is frozen. `TestFrozenQuotaIsNotMatchedByTheNamesOfAnOldPlan` fails without that.
