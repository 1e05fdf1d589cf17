# Founders and backups were chosen among nodes that did not run

**Found by** model testers: `steward-founded-on-unstarted-nodes` and `first-of-a-batch-cannot-start` in the `plans` cases, and `retire-picks-dead-backup` in the `fences` cases.

**How it showed.** A new steward was founded on five edges that were not installed yet, so a running edge rejected everything. The first of six added edges admitted nothing, since its backups were others of the six. And `retire` never ended, because the new backup was dead.

**Cause.** Placement saw only the plan, and preferred the nodes with the least work. Those are exactly the ones that have never run.

**Fix.** `apply` and `retire` ask which nodes run, if the change gives any node new work, and pass that to placement as a `Survey`. Founders are nodes that run, and are edges if no steward machine does. A silent node is the last choice as a backup or clock peer,
and each node gets one backup that runs before regions are considered. The limit of six edges to a backup still comes first, or 400 edges added to three would all lean on those three.

The first form went by the stewards' word alone. A model tester of the change showed that they miss a node only after 19 s, and that a node whose disk is full still answers (`just-dead-nodes-get-work`, `stalled-node-gets-work`).
Each chosen node is now asked itself, and the choice is made again without those that fail. `TestAStewardIsNotFoundedOnANodeThatHasJustDied`, in `verify/e2e`, shows the first. The full disk has no test of its own.

**Left.** Of a batch that is several times the running cluster, some edges therefore still wait for another of the batch. And a backup that dies after it was chosen is not replaced until it is retired.

**Cost.** Such a change takes one more survey of the cluster, and a few seconds more for each round in which a chosen node is dark.

**Tests.** `TestSilentNodesAreGivenNoWork` and `TestEachEdgeOfABatchHasABackupThatRuns`, in `internal/config/placement`.
