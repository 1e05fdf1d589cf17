# An edge that was retired while down ran on

**Found by** model testers: `retired-while-down` in the `guards` cases, and `retired-while-down-runs-on` in the `operator` cases.

**How it showed.** Started again, the edge waited for its peers for ever, where the manual says that it exits with 3.

**Cause.** The plan that retires a node is sent to it only once, and peers then hung up on it with no word.

**Fix.** A peer tells a retired caller so before it hangs up, and the caller stops with exit status 3. It first waits 2 s for the plan itself, since a running node that is being retired may call in that moment, and is meant to stay up until it is stopped.
Sending the plan instead would have given the topology and the tokens' digests to a machine that has left the cluster.

**Test.** `TestANodeThatMissedItsRetirementIsTold`, in `internal/host/peer`.
