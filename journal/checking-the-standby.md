# Checking the standby

[A standby](standby.md) changes who may continue a log, which is the rule that everything else rests on. An earlier version had been through chaos, but with a checker that was loosened for it, and under rules that have changed since.
This entry says how the new one is checked, what that found, and what pairs do to false rejects.

## The model came first

[The model](../verify/model/README.md#standby) got eight new switches before the code was joined. We had expected one rule for going on alone: a log says that it is paired before home does. It needs four, and each has its counter-example.

| Without this | The counter-example |
| --- | --- |
| The log says "paired" before home is told. | The leader reboots cut off and goes on alone, while the standby takes over. |
| It says "alone" only after home has agreed. | The same, after a request that was lost. |
| A takeover's start record says "paired". | The standby is cut off before its check-in and answers alone. The old leader is still a holder, and continues. |
| The log names the machine that wrote it. | A standby that is catching up has an *unpaired* leader's frames, with their quota, and spends it beside that leader. |

The code keeps all four with one field, the holders in the log's state.

Two switches passed at first without their rule, and both times the model was at fault. An erased log failed the witness rule by accident, since it had lost the one frame that home knew of. A real one has a later position, and passes.
And a late order needs a leader that can restart, which that search had not allowed.

## The host needed no new call

A standby's log is erased by one frame that is both a base and a trim, and a refill is ordinary frames. Receipts count pieces and not positions, so they never go back. We had planned a call to erase a log, and wrote only tests.
They crash at each file operation of a refill, with and without a journal, and drop either sync of an erasure.

## One record for two machines

The checker holds both halves to one record, so a takeover that loses anything is caught by what it has forgotten. It adds these.

| Violation | Rule |
| --- | --- |
| `unmirrored` | What a paired leader counts as synced has been on the other disk. |
| `usurper` | No process answers a request that it took after a takeover, or answers alone while home lists both halves. |
| `needless-break` | A pair breaks only if each half has an excuse of its own. A standby's ends when it is paired. |
| `worse-log` | Such a break takes no shorter log than the other half has of what was confirmed. |

The earlier checker had three allowances, and none has come back.

| Allowance | Now |
| --- | --- |
| One operator's order excused every later break of that edge. | It ends with that machine's next run or pairing, or when home checks in a later run than the order named. An image of the disk from that time brings it back. |
| A healed pair could part while old messages were still arriving. | No seed has needed it. |
| The closing stories were skipped for pairs. | A moved or replaced half must cost no break, and a half that reboots cut off must not answer. |

Each of 28 planted bugs is caught by name. One was not at first: "part of a refill counts as a log". Its story had emptied the standby's disk, so home had struck that off anyway. It takes a cut-off site, whose leader crashes with a frame that only the standby has.

## Chaos had too few takeovers

A quarter of the seeds have pairs, and the others tell the stories that they told before.

| Chaos | Takeovers a seed |
| --- | --- |
| As ported | 0.55 to 0.66 |
| With fewer upgrades, and enough edges for home to outlive the leader | 0.68 |
| With two to four failures of the healed pair's leader, under load | 3.0 |

We first blamed the topologies, and the second row shows how little that was worth. The traces showed the cause: among other faults a pair is seldom whole. The last row also demands that the standby *does* take over, which found the second fault below.

| Seed | Violation | Whose | Cause |
| --- | --- | --- | --- |
| A story | `usurper` | Product | A standby that was retired while it was cut off rejected Reserves as a starting edge does. It now says that it does not lead. |
| 400015135 | `stuck` | Product | A node asks others before it heeds a steward's only member. No steward speaks to a standby, so it began to ask at its takeover, when the only other node was dead. It now asks while it follows. |
| 400042315 | `unbacked-quota` | Product | [A process that took a second log freed room early](bugs/a-second-log-freed-room-early.md). |
| 400024599 and 12 more | `storm` | That fix | It asked at every step, and each reply made a step. It now keeps a pace. |
| 400010755, 400013671, 400019527 | `revived`, `undone` | Checker | A paused leader wakes, and answers what both halves had synced before the pause. Its successor has answered later requests by then. The calls overlap, so that is right. |
| 400004203 and three more | `stuck` | Chaos | An earlier fault's timer started the dead leader again before its standby had missed it. |
| 400040459 | `usurper` | Checker | A replaced machine went on alone, after its twin had continued the log. That is allowed without a standby too, and its slack is still held to the ledger. |
| 400006035 | `usurper` | Chaos | It took a standby that was being removed for one that is paired. |

A seed replays only on its own commit.

The sweep ran 10,915 fresh seeds with pairs from 400,004,000 on, with 31,618 takeovers, and the aim was 20,000 with no failure. It followed the fixes through nine builds, and 23 seeds failed. A batch that was cut short added one more.
Each is in the table. We traced one or two of each row, and put the others there by their message and by the fix that ended them. The last 1,420 passed, but only 479 of those came after the last fix of the product.

## A second reading

A model tester read the core and these checks, and followed up six seeds that had failed with a pair forced on every seed.

| Seed | Violation | Whose | Cause |
| --- | --- | --- | --- |
| 410001323 | `ledgers-differ` | Chaos | [The boot mark knew no such replica](bugs/the-boot-mark-knew-no-such-replica.md). |
| 410006233 | `early-reclaim` | Product | [A fast leader's deadline was not renewed](bugs/a-fast-leaders-deadline-was-not-renewed.md). |
| 410001067 | `trespass` | Checker | It looked for a standby's paths in plans from before that was added. |
| 410003165 | `wrong-way` | Product | A request in the step that brought a plan was weighed against the last plan's forecasts. |
| 410021014 | `undone` | Checker | A paused leader's late answer, as above. |
| 410002495 | `long-step` | Checker | It took a view of the edge for each id that a listing left out, and views counted against the node's step. With that mended, the views before each of 923 requests did the same. Those are no longer charged. |

All that leaves a leader goes by one position, that of the last frame on both disks, so running ahead needed no new rule. It did break [one about compactions](bugs/a-trim-waited-for-the-standby.md).
Chaos now has a plot in which a leader fails with many releases that its standby lacks. With that plot at eight times its weight, and a pair in every seed, 1,200 seeds from 530,000,000 on passed.

One excuse could last a whole run. A deposed leader that woke unpaired excused a break of its successor, for as long as that led. It no longer does.
Another stays: a standby is excused from when its leader *asks* to go on alone, since the checker does not see home's answer. A break then still needs an excuse for the leader too.

The story of a stranded reservation passed with all claims taken out of the product, since its newcomer gave up after one `quota on its way`. It now waits.

## False rejects

These are single simulated runs of `faults`, with no standby and with one at every edge. The halves are 50 to 100 µs apart.
To repeat one, write the scenario out with `headroom scenario faults --out DIR`, give each edge a `standby`, and run `headroom sim --workload DIR`.

| Edges, seed | False rejects | With standbys | Errors from edges that were down | With standbys |
| --- | --- | --- | --- | --- |
| 400, 1 | 1,104 | 7 | 71,387 | **71,965** |
| 24, 1 | 751 | 4 | 7,080 | 6,834 |
| 24, 2 | 1,584 | 1 | 6,421 | 6,192 |
| 24, 3 | 1,149 | 5 | 7,651 | 7,618 |

Nearly all of those false rejects were behind the fences of the two lost disks, and a pair has none.
The median answer goes from 0.61 to 0.77 ms, and the p99 from 1.19 to 1.50 ms.

Our first run showed a p99 of 10.8 ms. The simulator had put each standby as far from its leader as a steward is, which also shows why the two must share a site.

### Why the errors stayed

A standby should remove most errors, so a model tester suspected the product or the replay. It was neither. These are the same runs of seed 1 at a later commit, with each error put under the fault at which its request was due.

| Fault | 400 edges | With standbys | 24 edges | With standbys |
| --- | --- | --- | --- | --- |
| Three edges are killed, one at a time | 350 | 6 | 424 | 6 |
| Two nodes are paused for 5 s | 0 | 963 | 0 | 163 |
| A region is killed for 4 s | 21,364 | 21,365 | 3,675 | 3,675 |
| The fleet is killed for 1 s | 49,672 | 49,691 | 2,980 | 2,982 |
| In all | 71,386 | 72,025 | 7,079 | 6,826 |

The last two faults make 99.5% of the errors at 400 edges, and they kill both halves, since a standby has its edge's region. Where only the leader dies, a standby removes 98%.

The rise is the pause. A lone edge wakes and answers all that has waited, up to 5 s late, and a late answer is no error. A paused leader is replaced within 0.7 s, and the calls that it had by then fail. The Go client's methods would repeat those, but the figure counts first answers.

We also let those two faults kill only the leaders, at 24 edges. The region's errors fell from 3,675 to 236, and ended after 0.25 s. The fleet's stayed, at 2,983: a takeover needs the edge's home, and that scenario's stewards all run on the leaders.
