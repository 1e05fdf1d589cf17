# Living with a wrong clock

[A node's time](time.md) came only from its own wall clock, once a peer had confirmed that. So one wrong clock stopped its node at the next boot, and two could confirm each other.

## Borrowing the time

| Option | Verdict |
| --- | --- |
| Serve reads and releases with no time | Not built. A start dates its record and its gaps, and a lone steward machine would still renew no horizon. |
| Always take the peers' median | The cluster's time would float free of every real clock. |
| **Borrow only when no peer confirms the node's own clocks** | Chosen. It mended four cases on real processes, and no caller changed. |

A node takes one peer's time if two sure peers confirm it and none disputes it. One of any two is sound, so the bound is the usual 250 ms.
It still answers pings as an unsure node, so errors do not add up. A running node whose own two clocks agree never borrows.

The costs: a borrowed time does not outlast a crash, so that edge needs its peers again. A sound node that boots among peers which are all wrong alike now joins them, where it used to wait.
And like one whose clock is stepped while it runs, a node that borrows raises no alert.

With only one other node in reach, either may be the wrong one. To take its word would let one fast clock end a sound edge's reservations, so the edge waits.

## A leap that no stopwatch saw

Nodes that were frozen together look just like nodes whose wall clocks were stepped together. A running node now leaps over 400 ms at once only if a sure peer confirms that.
On the word of unsure peers it first hears the others out, for up to 400 ms, and stays suspect while one of them bears out its stopwatch. Only two or more agreeing wall clocks, which are all of its peers' but one, overrule that.

The cost: when two clocks of three are stepped in the same moment, all three nodes reject with `CLOCK_SUSPECT` until one is put right.
