# Moving and splitting a link

## The problem

A link kept its first steward for ever. At 10,000 edges [one link needed more messages](ten-thousand-edges.md) than a machine can send, and no placement could mend that.
Links had to move and to split while running. Recovery was already the hardest part of the system, so I wanted one mechanism for both that gave it no new case.

## The options

| Way | Why not |
| --- | --- |
| Hand each edge's charge from one ledger to another | A charge is then in flight. Each of break, reclaim, fence and refounding needs a case for that, at either end. |
| Refound one link under a new steward | One dark edge freezes the link. |
| Make each block a link of its own, and move reservations between them | A move needs the capacity twice, and the links worth splitting are nearly full. |
| Relays that batch for one steward | Another hop before each grant, and one machine still decides everything. |
| Many small stewards, and move only their leaders | It splits nothing, and each costs Raft messages and sessions. |
| **Loans** | Built. |

## What was built

A link's first steward is its **root** for good. The plan may name **deputies**, each with a **block** of the link's edges. The root lends them capacity, as a charge in its ledger, and a deputy deals its loan as any steward deals a link.
A move is a split with every edge in one block.

An edge's quota is the sum of what it holds from each steward. It asks only one, its dealer, which gives it a little more so that it can return as much to the other.
No quota passes between accounts, so a fence or a reclaim concerns one account as before. A dark edge just keeps what it has where it has it.

Every 20 ms the root shares what is free among the blocks by their edges, so each looks as full as the whole link. What a retry lacks comes first, so one edge can still get all of it.

## What I had wrong

The [models](../verify/model/README.md#loans) came before the code, and found three missing rules:

- A refounded deputy believed an old "the link fits". The word must show that the root has counted the deputy's declaration.
- After a break, an edge settled with one steward while the rest of its use was not covered at the other.
- It did so too while its log said that it kept more from a steward than it had there.

The simulator found the rest, none of them in the ledger:

- When all edges changed dealer at once, their slack was counted twice, the portions swung, and calls were refused. They now come in 16 waves.
- A block that held more than its portion had no reason to recall anything.
- Two large calls over the same two links each held one. The oldest must be first across blocks, and not only within one.
- Ignoring small differences stranded capacity in a block without edges.

I also slowed the swaps to one in 100 ms, to save messages. Moves took over twice as long, and swaps and loans together turned out to be under 1% of all messages.

## What it gives and costs

A link that is 86 to 91% full moves in 4 to 6 s. `rig/loans_test.go` moves and splits under load with no refusal, fence or election, and also with an edge dark, both leaders lost, the root out of reach, and each steward refounded.
Chaos runs change blocks at random, under checkers that sum over all the ledgers, and four planted bugs show that those notice.

- **More stewards must be up.** A new leader grants nothing of such a link until its partners answer, since its books might have gone back. Refounding any of them freezes the link until all have declared.
- **The root still has a session with every edge,** and renews its horizons.
- **Giving way is the root's job.** While a link is crowded or draining its edges go back there, with their messages.
- **A deputy is never taken off a link.** Its block is only emptied.
