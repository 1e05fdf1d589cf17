# A steward that `apply` added could be founded twice

Model testers found it: `ka8-added-steward-founded-twice` in the `known` cases.

**How it showed.** Most of the new steward's founders ran twice, on two sides of a partition. Each side founded it and granted the link, and 1,900 Mbps were live on 1,000.

**Why the case had stopped showing it.** It reads the founders from a dry run, and then cuts one of them off to join the three clones. `apply` now picks founders among the nodes that answer, so it picked another,
and three clones of five cannot finish a recovery probe by themselves. We first suspected the edges' witness and the founders' clocks. With four clones and nobody moved, it was 1,900 Mbps again.

**Cause.** A plan names nodes, and two machines can be one node. A refounding gives its order to one process ([founding-once.md](../founding-once.md)), but `apply` must work while founders are dark.

**Fix.** A founder saves its empty replica with a random number, and leaves it dormant. It bids that number to `core-s1`, which commits the first bid for each founder's place and tells every bidder the winner. A disk that loses discards its replica.

| Option | Verdict |
| --- | --- |
| The operator's order | `apply` would fail while most founders are dark, and a founder that restarts would lose its place. |
| A bid that is kept in memory | The same loss, at every restart between the bid and its answer. |
| Let both sides found it, and have `core-s1` choose one leader before it grants | One commit in place of five. But two groups then exist with the same ids and terms, and Raft would mix their logs when the sides meet. |
| **A saved bid for each place** | Shipped. |

It also takes the weight off two comparisons with the clock of the machine that ran `apply`. If that was fast, a disk that was put back to before the founding, or a new one, took itself for the first, and skipped the canvass. Its fresh bid now loses.

**Tests.** `TestOnlyOneMachineOfAnEdgeFoundsAnAddedSteward` in the rig fails without the fix. The two beside it cover a power loss between the bid and its answer, and a `core-s1` that has left all of its own founders.

**Cost.** An added steward starts a sync and a commit later, and not before `core-s1` has a leader that its founders can reach. The ledger of `core-s1` keeps about 15 bytes for each founder.
If a machine that has been replaced wins a place, its successor joins as any emptied member does.

**What is left.** A disk that is cloned after it has saved its bid is a cloned member, with the limit of [small-stewards.md](../small-stewards.md). A refounding of `core-s1` forgets the winners, so a machine that was cut off until then can win a place a second time.
