# `status` hid a dead machine that was draining

A model tester removed a steward machine whose successor had not started, and cut its power (`status-hides-dead-draining-machine`). It was still a voter, and `status` only said that it was draining.

**Cause.** A draining node's silence counted only if it froze quota, and a steward machine has none.

**Fix.** It also counts while the node votes in any steward. That costs nothing. The test is `TestADrainingNodeThatStillVotesIsMissed`.
