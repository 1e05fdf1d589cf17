# `export --once` gave up at one refusal

**Found by** a model tester. With a backlog at 20 edges, a single 429 ended the run with exit status 1 within 0.4 s. f3e7481d went on.

**Cause.** An edge's wait for its turn at the target counted against the 15 s of patience.

**Fix.** A wait during which the target took other edges' events counts as progress. A wait behind a target that takes nothing still counts against it.

**Cost.** A target that refuses only one edge's events fails the run once the others' backlog is through.

**Test.** `TestAWaitBehindOtherEdgesUsesUpNoPatience`.
