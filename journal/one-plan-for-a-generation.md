# One plan for each generation of the Arbiter

## The problem

The Arbiter orders every plan but the one that refounds it. A generation is the time in whole seconds, so two orders in one second made two signed plans of one rank. Nodes compare ranks, and so each kept its own. Chaos seed 800042304 showed that, and so did two `refound` commands on real processes: [the story](bugs/two-refoundings-split-the-fleet.md).

The generation also names the Raft group. Two plans can list different founders for it, and each set can elect a leader.

## The options

| Option | Result |
| --- | --- |
| Break the tie in `Rank`, by the date or a hash | Not built. The plans would converge, but both groups would have led under one name, and the edges' running totals would mix. |
| A wider generation | Not built. It is the upper half of every run's number, so every log would change, and it would do nothing at feature version 8. |
| Finer ticks in the same 32 bits | Not built. Sixteen to a second run out in five years, and the race would only be rarer. |
| A residue for each node, as in ballot numbers | Not built. It needs no message, and holds across a partition. But a generation would be ahead of its date by a second for each host. One that was undone by a put-back would outrank its successor for so long, and two plans may number their hosts differently. |
| Every node in reach promises a generation once | Chosen. |

## The rule

The node that takes the order first finds that the steward has no leader. It then asks every node that answered for the generation. A node gives each generation once, and never the one that it has. The order stops if a node with authority refuses, or if an edge does that two others do not outvote. The command tries again, and either finds the steward refounded or dates a new order.

- **A promise names no plan.** I first meant to promise to a plan's date. But after a fast clock the date is the last one plus a nanosecond, which both orders would have. The command never sends one order twice, so "once" is enough.
- **Edges count.** Two machines that are left of five may share nothing else.
- **One edge can be outvoted,** and only a node with authority can ask. A stolen key could otherwise prevent the refounding without which it cannot be revoked.
- **A node keeps its last 16 promises, and not the highest.** One failed order from a fast clock would otherwise bar all later ones.
- **The command counts on** if its generation is ahead of the date, since waiting would not change that one.

The question uses a field that 0.9.0 already reads and ignores, so it works at feature version 8 among nodes of this release. From version 9 a promise is also written down. Nothing waits for that sync, so that a full disk cannot hold a refounding up.

## The model

`promise.pml` has three machines and four edges, and lets each order reach any of them. It passes in 231,757 states if the orders share a machine or three edges. It fails without the promise, without its record, and if edges do not count.

I had guessed that two shared edges would do, and with three edges in all they did. With four, each order can win one of the two and outvote the other.

## What failed

At first the promise rode on the survey for a leader, which saved a round. An order that was then refused, because the steward had a leader, had used its generation up. An existing test that repeats such an order failed. So the promise has a round of its own.

## What it costs, and what is left

A refounding of the Arbiter takes one more round of questions. A second order in the same second waits for the next.

Two orders that share no node can still get one generation. So can two whose shared nodes all lose an unsynced promise between them. The operator attests that nobody is refounding from the other side of a partition.

## Where else a rank stands for a plan

I read these, and ran none.

- **A change of plan** names its base by a digest, and so does a command's proposal.
- **A declared put-back** ends in a refounding, whose generation is new. After an undeclared one, a version can be made twice. That is within the stated limit, and the cluster's folder then keeps the undone plan until the next change.
- **The directory** is named by generation and version, without the count of signed versions. A signed plan can take the version of an unsigned one that it outranks, and a gateway that has the unsigned one then keeps it until the next change. That needs a version which the Arbiter did not order, and so a steward machine's stolen key or an undeclared put-back. To mend it takes a new field in the API.
