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

The costs: a borrowed time does not outlast a crash, so that edge needs its peers again. A sound node that boots among peers which are all wrong alike now joins them, where it used to wait, but [holds its reservations](bugs/a-sound-edge-borrowed-a-fast-time.md).
And like one whose clock is stepped while it runs, a node that borrows raises no alert.

With only one other node in reach, either may be the wrong one. To take its word would let one fast clock end a sound edge's reservations, so the edge waits.

## A leap that no stopwatch saw

Nodes that were frozen together look just like nodes whose wall clocks were stepped together. A running node now leaps over 400 ms at once only if a sure peer confirms that.
On the word of unsure peers it first hears the others out, for up to 400 ms, and stays suspect while one of them bears out its stopwatch. Only two or more agreeing wall clocks, which are all of its peers' but one, overrule that.

The cost: when two clocks of three are stepped in the same moment, all three nodes reject with `CLOCK_SUSPECT` until one is put right.

If nobody denies the leap, the time follows it, or a frozen cluster would stay behind. But it is noted (`clock.Leap`), as is the boot of a cluster of one, and each earlier reservation is held for what it had left.
Our first version failed twice. The first node to leap became a sure peer to the next, so a reply now names its sender's last leap. And a crash forgot the hold, so the log lists the leaps. Both need feature version 7.

The cost falls on a cluster of one whose clock was right. Its earlier reservations are freed late, by as long as from its last write to its boot, and give `unavailable` meanwhile. 900 chaos seeds passed. We measured no speed.

## What stays

**Fast clocks at a boot.** We tried counting every boot that no running peer witnesses as a leap, and it passed the test. But every blackout is such a boot.
A whole fleet would hold its dead sessions' capacity for up to `max_ttl`, just as their viewers return. That breaks promise 5 in an ordinary fault, for the sake of one outside the assumptions, so we took it out.

**The downtime of a cluster of one.** A model tester saw a link stay full 13 s after its reservations had expired. But a boot after two hours, and a boot at once with a clock two hours fast, leave the same disk and the same readings.
One wrong clock is within the assumptions, and in that history the callers still use their bandwidth. To free it in either is to overbook in one. So the edge waits in both, by its stopwatch, for exactly what each had left.
The kernel's word that its clock is synchronised is no witness: it says the same of a wrong source.

A second model reader tried to break this. It holds for the time in which the machine was off, which no stopwatch saw. It does not hold for two other parts of the wait, where the readings differ.
If only the boot mark was lost, as with a new container, the kernel's boot id is the same and its stopwatch saw the whole downtime. `renewal-after-a-restart-outlasts-its-ttl` and the tester's case are of that kind.
And a new boot of the same machine began after the last write, so its uptime at the edge's start has surely passed. Both need the boot id and the stopwatch's reading on the disk, which was not built.
"Exactly" means from the last write. An idle edge writes at least every 10 s, and one that lost power with 2 s left was held for 6 s.
On real processes, renewals by ttl, by time and in a batch were held no longer than stated here, also across a crash, a stop and a second loss of power.

**A freeze of both clocks.** Every reading on the machine equals that of an edge which was only cut off. To refuse in both histories is to refuse whenever no peer has just answered, and a cut-off edge must decide alone.
A caller's clock would be a third, but a request need not carry one, and one that does may be the wrong clock, or be frozen with the edge. If it made the edge suspect, any caller could stop a cut-off edge until the heal.
If it were refused alone, a caller whose clock is fast could not use a sound cut-off edge. We did not build that narrower check, which would guard only callers that send a time.

A second model reader checked this argument. It holds for the edge: short ttls and expired ids that read as live have no fix while a cut-off edge decides alone for callers that send no time.
It does not show that the Go session has none. The client has the stated expiry and its own wall clock, and could refuse in both histories without stopping the edge.
That would keep a caller whose clock is a ttl ahead from starting any session, and would miss one that was frozen with the edge. So it [does that only for a lag that leaves a quarter of the ttl](bugs/new-session-after-a-freeze.md#a-clients-only-session).
