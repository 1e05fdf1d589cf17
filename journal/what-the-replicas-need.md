# What the replicas need, and what they could do without

## The problem

`core/replica` had 5,300 lines, many of them for single histories, and the rebuild of recovery had hardly touched it. The aim was to find a few rules that cover the many. That was mostly missed: only the founding got simpler.

## Founding: one rule for six

A founder ran the recovery probe like a rebooted member, with four exemptions for a process that was older than the order, a fifth in setting it aside, and a message for a founder whose disk was full.
It still needed three of three, or four of five.

But an operator's order or a winning bid shows that no other process ever had its id. It has nothing to have forgotten, just like a member that joins, so it now starts without a probe. The exemptions and `unfounded.go` went.
One that has restarted since is like any member that has, so a bare majority does on trusted disks. That ended two known issues: a founder that has just died, and a lost disk while one has yet to join.

This had been [rejected](bugs/full-disk-stops-a-new-steward.md) because a refounded Arbiter forgets the bids. It now gives all places of the stewards in its first plan to no disk, which ended a third issue.
The price is that a steward which had too few founders by then must be refounded too.

**A wrong guess.** The first version let any process that was shown an order skip the probe. Two chaos seeds (1016426 at 5cb521c7 is one) put machines back, showed them a plan with old refoundings in it, and got two ledgers. The process must be older than the order, as before.

**A cluster's first founding still needs three of three, or four of five.** Let A and B found it and grant, while C has never started. A loses its disk and is set up again from `init`'s files, B is cut off, and C starts.
To A and C this is a first start with B dark. Only one disk was lost and none went back in place, so trust does not rule it out. Nothing has been admitted while a first founding waits, and `attest` ends the wait.

## Taking each mechanism out

Each was switched off in turn, and the stories about members, clones and put-backs were run.

| Without | What failed | The history |
| --- | --- | --- |
| Bars | 6 stories, one `overbooked` | A lone member's clone passes the canvass, and one edge goes on heeding the original. |
| The inquiry | 6 stories, one `over-granted` | That edge is wiped, and so forgets its bar. |
| The canvass | 16 stories | A snapshot from before the second member joined leads alone. |
| Hearsay | 4 stories, three `ledgers-differ` | The only edge that was granted anything goes back with the members. |
| Outside witnesses | Two leaders in one term | A region that holds a whole roster is put back while it is cut off. |
| Discarding an empty founder | Only its own tests, at first | A new test shows it: two lost disks are set up from `init`'s files, and elect one that lags. |
| Remains | `outlasts` | The last replica that knew a charge or a forfeit is discarded before the refounding. |
| Declarations | 2 stories, `overbooked` | Members are declared put back in turn, and each copies the old books from the rest. |
| The rules for a cluster of one | `overbooked` | It is put back, and then grows. |
| Keeping a contradicted member of a pair | `stuck` | One of two goes back within a boot. |
| The second move | `stuck` | It was deleted for real, as it only spares an `attest`. The case `kh4-move-in-three-needs-attest` then failed on real processes, so it came back. |
| Setting the source of a copy aside | Nothing | Its nine lines stay, for the old machines of a cluster that was moved one by one. No test that was run shows that. |

The only case of the model testers that clones a lone member uses a snapshot which lacks a grant, and witnesses stop that. So the bars and the inquiry, about 400 lines, could probably go by the letter of the design. They stay because a copied disk would then overbook.
Three ways round them were weighed and not built.

| Option | Why not |
| --- | --- |
| Keep edges as members beside a single machine | No lone member is left, but one edge's key is then the cluster again. |
| One number for each start of the machine, in place of a bar for each steward | It is simpler, but a version 5 machine asks for bars, so both would be needed. |
| Have the leader ask on the edge's behalf | The original may reach no node with a bar where the edge does. |

The inquiry did lose two of its three flags, since having a bar says the same. That saved under 20 lines.

## Losses that were fixed

| Fault | Cause | Fix |
| --- | --- | --- |
| A wiped edge took an empty log beside a cloned home (seed 614415). | Only promises were witnessed, and a list of backups is none. | Home's answer names its commit, and the edge and its backups bear witness to it. |
| An edge refused a link that the books had as up (519282). | The gate dropped its state in silence, and an edge keeps the later of two. | An edge is believed at its first check-in, however late. Otherwise the steward overrules it. |
| A trusted clone that was cut off granted again. | It went on after a second with no answer, and took that for a finished canvass. | The second begins with the first answer, since it has nobody to serve before. On a trusted disk it canvasses for each added steward. |
| `fence end` reported success although a refounding had replaced the fence. | It only looked whether the named fences were gone, and every refounding's has one name. | The start that an order names includes when that fence ends. |
| A raise of `max_ttl` and a second refounding fenced a declared edge again. | The declaration never ended. | It ends once it has run out under a plan whose Arbiter was refounded since. |
| After a put-back, a fence was too short, or missing for a retired edge. | The plan's word rested on books that had gone back. | A refounding also fences what the furthest surviving books still charged. A link that was forgotten and added again under another number is [not covered](bugs/a-carried-plan-leaves-a-holder-unfenced.md), nor are books that no node has. |

For the trusted clone, the first try let it lead and canvass again at its first contact. It then committed books of its own meanwhile, which the checker refused, and it took more code.

**A steward machine now exits when another runs in its place.** The replicas' own evidence misses a replacement with an empty disk, so each machine tells two others once a second when it began. They pass that on to an earlier process, which exits if the two overlap.
The only machine exits once it has met a bar and is shown a tagged commit that it lacks. The first version lost an `apply` that only the exiting process had, so it stays until a witness has its plan.

## What stays

**A blackout is added to the wait for a dead edge's quota.** [A patch](../experiments/blackout/count.patch) for d8fd2482 has a new leader advance the stopwatch by the agreed time. It ended the wait.
But nodes that come back with one wrong time server then move the stopwatch hours ahead, past the deadline of a cut-off edge whose reservations are live (`TestNodesThatReturnWithFastClocksReclaimNothingFromACutOffEdge`).
No stopwatch that can be heard ran through either history, and a start is when wall clocks are most often wrong. It was undone.

**One lost disk stops a steward of two.** In one history B's disk is lost, and A holds every commit. In the other, A was cut off and replaced, B and the replacement granted, and then B's disk was lost and met the old A.
Both nodes see the same, and there is no third member to ask. [Restoring one from the other was built](small-stewards.md), and chaos found just that history.

**Without steward machines, one edge's word changes the tokens.** `refound` must work through the last edge that runs, and may carry a plan with other tokens. The nodes that return later have only that edge's word.
An operator has nothing else to give them: a token is a bearer secret, so an edge that could show it could also use it. So a refounding and a theft look the same.
Credentials that sign would tell them apart, but every released command and caller sends a bearer token, and a member could still write the books. Steward machines are the remedy.

**Declarations lapse by the snapshot's `max_ttl`.** No disk knows of the raise. So a fleet that is declared more slowly than the old `max_ttl + lease` looks like members that were each put back alone, and caught up in between. Voiding the books then would stop a sound steward.
