# Two roles

## The problem

A node's edge and its stewards called back into each other. The stewards asked the edge whether it was in doubt, when it had broken and what it had witnessed, and the edge told the replicas to stand aside.
The edge also owned the clock and the pacer, so a steward machine built an idle one. A standby needs to replace the edge and leave the stewards alone.

## What was built

The node owns the clock, the pacer and the plan. Package `stewards` is the second role, with what was spread over the node's files: the duty to lead, the watch on the replicas' saves, their memory and their inheritance.
A test forbids either role's packages to import the other's. All that passes between them is in `node/roles.go`, as values:

| From | What | When |
| --- | --- | --- |
| The edge | Whether it is in doubt, when it broke, the promises that it has witnessed, and that the disk has gone back | After a message for it, a plan, an order or a full flush |
| The stewards | Whether a ledger has had no witness, and how much memory they need | In each full flush |

The stewards still sift the messages that go to the edge, by their bars, and add what they have heard to its shipments. The node does both on the way.

A clock must not start before the end of the edge's log. So the edge opens in two halves: it replays its log, the node makes the clock, and the edge begins its start.

A message passed five wrappers, and now passes three: the edge's `Ready`, the trail and the bundler. Only the replicas' writes are watched for stalls, so only they pass the watch.

## No edge, or an absent one?

An interface with an empty second implementation would make the compiler ask for each new method. It would have had 35, and would have been the idle edge under another name.
So the pointer is nil on a steward machine. A test calls every exported method of such a node by reflection, and so covers the methods that are yet to be written.

## One verdict on the disk

The host's findings and the boot mark's evidence are joined once, in `trail.Verdict`, and both roles are given that. The replicas' own copy of the mark's three values is gone, as is the node's translation.

I had expected to merge the two judgments too. They answer different questions from the same facts. The edge asks whether *its* log is unchanged, and may go on beside a replica whose log is not.
The replicas stand aside if files were touched and *any* log is contradicted. One rule would have changed what one of them does after a fault, so each role still draws its own conclusion.

## The check

120 seeds of chaos have the same digest before and after, which covers the time of every step, and every frame, message and answer.

At first 20 differed. I had moved the working out of `Ready` in the edge's view ahead of the last obstacle, so an edge looked ready before it had its first quota. No promise failed in those runs, and only the digests showed it.
