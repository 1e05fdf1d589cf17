# A node went back a plan

Found by reading. A start opens its run in slices, under the plan that it had at its verdict. If a newer plan was saved meanwhile, the node's replicas, copies and tokens followed that at once, since there was no run yet.
Once the run was open they followed the run's plan, which was the older one until it had adopted the newer. A small plan is adopted in the same step, so only a large one showed it.

That timing is likely: a node that was down during an `apply` fetches the plan just as it starts. Every part of a node takes it for granted that plans only get newer.

The node now waits for a run that is opening, as it does for one that runs. `TestAPlanThatComesWhileARunOpensIsNotTakenBack`.
