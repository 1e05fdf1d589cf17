# `fault` did not know the target `edge:all`

**Found by** a model tester of the fifth release, and listed as KB13 (d) in the model testers' list of known limits.

**How it showed.** `headroom fault kill edge:all` said that the target was unknown, although the operators' commands take that form.

**Cause.** Faults and workloads resolve their targets by a function of their own, which never learnt the prefix.

**Fix.** `workload.Resolve` takes an id with or without it, and so does the look-up of a draining edge. It costs nothing.

**Left.** In a cluster that has an edge named `all`, a plain `all` still means that edge to `fault`, and every edge to the operators' commands. Changing that would change what saved workloads do.

**Test.** `TestATargetMayHaveTheEdgePrefix` fails without the fix.
