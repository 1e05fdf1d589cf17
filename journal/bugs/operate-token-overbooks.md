# An `operate` token could end reservations and overbook a link

**Found by** a model tester: `ks4-operate-token-overbooks` in the `known` cases.

**How it showed.** The token that the manual gives to an alarm system ran `put-back` and then `fence end` on a healthy edge. That ended 90 of 90 reservations, and 1,900 Mbps were admitted on 1,000.

**Cause.** The role was drawn around a task, answering faults, and not around the harm that its orders can do. Four of those orders rest on an operator's word, which nothing can check.

**Fix.** The role may read, and declare links down and up. Both the port and the node that obeys an order check that. The comparison that let it propose a plan which only refounds is gone.

**Cost.** Whatever ends fences automatically now needs an admin token.

**Tests.** `TestTheRoleOperateDeclaresLinksAndNoMore` in `verify/e2e`, and `TestTheRoleOperateChangesNoPlan` in `internal/serve/operator`. They replace two tests that expected the wider role.
