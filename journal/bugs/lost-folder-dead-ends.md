# Two repairs of the cluster's folder that needed themselves

A model tester of the operator's tools found both.

## A rescue needed `core-s1`, and refounding that needed a rescue

rescue-cannot-refound. The rescue token counted only for admin calls, and `status`, `refound` and `attest` begin with a read. It may now read too, which gives nothing to a holder who can already make any token.
A `rescue finish` that finds no leader records the newest plan in reach, and prints the flags with which to mend the steward.

That was not enough, against the first guess. The refounded steward of one had no leader either: its roster lay in one region, so it waited for its backups in the lost regions to say that its disk had not been put back,
and `status` called it rebooted. A replica that this very process has founded, and that was ordered after the process began, has no earlier state. The canvass and the edges' witness already made that exception, and now the outside witnesses do.

Tests: `TestARescueTokenServesOperatorsAndReservesNothing`, and on real processes `TestARescueSaysHowToMendTheArbiter` and `TestAStewardRefoundedInTheOnlyRegionLeftGetsALeader`.
A read with an unknown token now costs a look for `rescue.sha256`. A reserve does not.

## `cert new-ca` advised `cert new-ca`

lost-ca-key-is-a-dead-end. Without `ca.key`, `apply` committed a new edge and could not make its folder. Every later command first brought the folder up to date, and failed there.

`apply` now checks the key before it adds a node. A folder that meets an added node and cannot sign makes the rest of that node's folder, records the plan and warns. `cert renew`, which follows `cert new-ca` anyway, completes it.
Skipping the node's folder would have been simpler, but one made later by `cert issue` starts as a lost disk, in doubt.

Tests: `TestAFolderWithoutItsKeyKeepsUpWithAddedNodes`, and `TestNoEdgeIsAddedWithoutTheKeyToSignForIt` on real processes.
