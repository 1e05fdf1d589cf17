# `--edge e1` was answered by another edge

**Found by** a model tester: `wrong-edge-on-loopback` in the `guards` cases.

**How it showed.** Every machine served its API on `127.0.0.1:7101`. On e0's machine, `release film --edge e1` reported success while the reservation stayed live, and `reserve --edge e1` booked on e0's link.

**Cause.** Only the certificate said who had answered, and loopback has none.

**Fix.** A command that names an edge with a loopback address first asks who is there, and refuses another. If nobody answers and the address is shared, it stops too. Refusing such topologies would have broken a sound way to deploy.
It costs one more local call.

**Test.** `TestACommandIsNotAnsweredByAnotherEdgeOnLoopback`, in `verify/e2e`.
