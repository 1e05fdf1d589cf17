# Every order names its basis

A command gives up on a slow edge and tries another, so an order can arrive late, twice, or at a leader that has been deposed. Each command had its own partial answer to that.
Now all keep three rules (`serve/operator/order.go`).

1. An order names the state that it was made against, its **basis**, and the node that acts refuses it if that has moved.
2. Taking an order moves that state, even when it asks for what is so already. Otherwise an abandoned `link-up` would still fit after a `link-down` of a link that was down.
3. A leader reports success, or gives out a basis, only after a commit in its present term. The entry is a reading of the stopwatch, so the ledger's format is as it was.

| Order | Its basis | A repeat |
| --- | --- | --- |
| `link-down`, `link-up` | The link's name, number and reuses, the steward's generation, and the date of the last word | Succeeds if the link is as wanted, and changes nothing |
| `fence end` of a dead edge | For each steward: generation, epoch, run and horizon | Finds nothing held |
| `fence end` of a running edge | The start and the fences' names, as before | Finds them ended |
| `attest`, `put-back` | The process, and how many such words it has taken | Succeeds, and changes nothing |
| A change of the plan | The version, the leader's term, and how often it has confirmed the plan in force | Succeeds if that plan is in force |

The command reads the basis before it asks for the operator's word, and keeps it through every retry. If the basis has moved it stops and says so. It does not read again, since its own
first attempt may be what the later order undid.

## Options

| Option | Verdict |
| --- | --- |
| A deadline in each order | It needs the operator's clock to agree with the cluster's, and an order that lands within its deadline can still undo a later one. Not built. |
| Date each order when it is made, and let the later win | Two commands in quick succession through different leaders could be dated in the wrong order. Not built. |
| A flag on the order itself that only reads | An edge of an earlier release ignores the flag, and would carry out a `put-back` before the operator is asked. So `GetBasis` is a call of its own. |
| Raft's read index | It saves a sync for each read, but is a second path through the replica. Operators' calls are rare. Not built. |
| A new version of the plan for "nothing to do" | It would void abandoned proposals too, but a job that applies the same file each minute would send a version to every node. A count in the leader's memory does the same, since a new term voids every basis. |
| Keep the ids of recent proposals in the plan | A command would then always know its outcome. It needs a new field, and saves only a needless stop when two more changes race a lost answer. Not built. |

## What it costs

`link-down` takes two commits and two calls in place of one, and a third call if the links have several stewards. Edges hear of it one commit later. Reading the plan takes a commit.
On three edges over loopback the whole command took a median of 34 ms against 46 before (41 runs each, on a busy machine), since the leader now looks for the commit sooner.
Two opposite orders for one link that overlap in time no longer both succeed.

A caller that gives no basis, as the commands of earlier releases do, gets rule 3, and rules 1 and 2 from the moment that the edge which it asks reads the call.
