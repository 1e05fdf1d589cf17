# Room for a silent edge's detour

## The problem

An edge that is dead or cut off during a reroute has its quota on the old links, while its traffic takes the new ones. On real processes, a dead edge's film of 600 Mbps went round by a link of 1 Gbps, and another edge then booked 500 Mbps of that link.

## The design

The node that commits a reroute first reads the books of the old links. For each edge whose paths change, it puts a **detour** into the plan: the old paths, the least that the edge is charged on any link of each, and that charge's deadline.
A steward's leader withholds that much on the links that the edge's paths have now and did not have then. It stops once the edge's report names the new plan. The Arbiter's leader drops finished detours within 5 s.
`verify/model/detour.pml` has the rule, and breaks with each of five parts taken out.

Only the first column was built. The alternatives are arguments.

| Choice | The alternative, and why not |
| --- | --- |
| The plan carries the copy. | Stewards never talk to each other. A message of their own would need repeating through elections and refoundings, which the plan does already. |
| The leader withholds it, and the ledger knows nothing. | A fence in the ledger makes an overfull link drain, so live sessions would give way for a dead edge's idle slack. The plan's arrears are such fences, and nothing lifts them when the edge returns. |
| Every edge is copied. | A steward misses an edge only after up to 21 s, and a cabinet often dies with the cut. |
| It copies the whole charge. | The model overbooks with the last reported use, since a cut-off edge spends its slack. |
| The steward compares the old paths with the present ones. | Amounts by link would have to be worked out again at each later reroute, and given back at a repair. |
| A second commit drops what is over. | Without it, a new leader would withhold room for hours for an edge that had followed long ago, and died since. |

## What failed

The first version only stopped grants. It passed in the simulator, and the first test on real processes overbooked all the same. There one edge had the way round to itself, and held 520 Mbps of idle slack. Nobody asked for quota, so nothing recalled it.
The leader now tells the policy how much the pool lacks, which recalls slack as it does for a waiting edge. The simulator has that story too.

## What it costs

- A dead edge's idle slack is frozen twice, and can fill a narrow way round by itself. In one test it held 1.1 Gbps for a film of 600 Mbps, so nothing new fitted a detour of 1 Gbps. `fence end` frees both.
- The change of a reroute that touches 400 edges grows from 50 to 83 kB, and a small one follows it.
- A reroute waits for the old links' books, for a second if a steward has no leader in reach.
- In the audit's night, the reroutes cost 61 false rejects without the copies and 93 with them, in one run each. With them, 16 were beside an edge that was cut off. None came later than a second after its reroute.

## What it does not cover

Paths that change by `apply` or by a `protect` list get no copy, so `link-down` in a cluster without an inventory is as before. A `protect` list is followed without the Arbiter, so nothing could carry the copy.
The room is given up once the edge has heard, even if it then strands the reservations. Keeping it would stop those very reservations from moving.
An edge that is cut off together with its old link's steward can be granted more than was copied.
