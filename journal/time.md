# Time: a lower bound, and whether to trust it

## The problem

A step of any size on one node, running, suspended or down, must neither overbook nor end a reservation early. A node
cannot tell a step of the wall clock from a suspension that its monotonic clock missed, and at start it has only the
wall clock.

## Options

- **Use the wall clock, and check it against peers now and then.** A step of a year ends every reservation before the
  first check.
- **Take the peers' median as the time.** More available: a node with a bad clock would carry on. But the cluster's time
  then floats free of any real clock, and nobody is told to fix the machine.
- **Keep a time that is always a lower bound, plus a flag** (chosen). It starts at the log's watermark and runs on the
  monotonic clock. It jumps to the wall clock only when a peer confirms that. Expiry uses it at all times, because late is
  safe. Admits, horizons and reclaims need the flag as well.

The lower bound gives a useful asymmetry: one trusted peer that is *ahead* proves that this node is behind, while it takes
two to outvote it otherwise.

A forward leap of the wall clock drops the flag until a peer answers, which is one round trip. On an edge that is also cut
off, that lasts until the heal. We chose the outage: the other reading of the same evidence is that the machine slept,
and then each admit would be granted a ttl that has already run out.

## The reclaim stopwatch

Reclaim needs monotonic time as well, counted so that elections neither shorten nor restart the wait. Restarting the
count at each election is safe but, with `max_ttl` at four hours, may never end. So the ledger holds a stopwatch. The
leader writes its reading before it sets a horizon, and twice a second while anybody is silent. A follower adds what it has seen
pass since it applied the last reading. That can only lag, by one commit per election plus any time in which all replicas
were down.

The independent check then saw a fence come back 21 s late after 10 s of downtime. A restarted replica holds its last
entries uncommitted until there is a leader, and it dated the stopwatch's reading from when it *applied* it. It now dates it
from when it found it on disk. Time in which the replicas were really down is still added. Edges could vouch for that time,
but a reading that jumps forward would shorten the wait on every horizon set meanwhile, so we left it.

## How long after expiry

Capacity was first freed a fixed 250 ms after expiry: the tolerance between peers plus a good clock's error. That looked
free, since the operator's holds last minutes. The independent check used 6 s ttls that run out, and counted 2-5% of requests
as falsely rejected: the allowance alone held 4% of a full link, nearly all of the 5% margin. The allowance is now measured.
Either this clock is good, or its peers' are, so 50 ms plus its lead over them is enough. It falls back to 250 ms when
no peer has been heard for 10 s.

## A small step, on real machines

To follow drift, the wall clock won any tie among peers. On separate machines the independent check stepped a clock an hour ahead and back,
which left it about 107 ms slow. That is within the tolerance, so the node gave up a correct time for it: 10,208 ttls came out short, and 68 reads
showed a reservation just past its expiry. The simulator allows 250 ms and saw nothing. A tie now goes to the wall clock only if it
has merely drifted, or is the closer to the peers.

## A frozen node that did not believe its peer

The simulator excused a node with both clocks stopped for as long as its wall clock was behind. The guarantee excuses it only until a peer
answers. With the checker made as strict, 3,000 ordinary seeds still passed. With that fault made the commonest, 55 of 2,500 failed.

A node forgot its peers' old agreement only when one *changed* its word. A peer that it had not heard for 10 s had no word to change, so
the others' samples from before the freeze outvoted it until one of them answered too or they aged out. Now any new dispute does it. Only the agreeing samples are dropped: were all dropped, as before,
two disputing peers would each wipe out the other's vote.

Three of the 2,500 still failed, on replies to pings that the node had since withdrawn by changing its nonce. At first we had the checker count only replies to the
latest ping, and 5,000 such seeds passed. Then an ordinary seed failed: a step of the wall clock changed the nonce in the very turn in which the node woke to a reply. That
showed the exception to be the checker's convenience. A peer's time is a lower bound whenever it was sent, so a reply to any question now counts if it shows
that the node is behind, and the checker makes no exception. None of 5,000 such seeds fails on time.

## Short suspensions that added up

The fix for small steps had a cost that an ordinary seed showed later. Nodes that are suspended together, each time for less than a leap, all fall behind their wall clocks alike. Each
then saw its peers agree with its own time and kept it, and one granted a ttl 311 ms short. With short suspensions made the commonest fault, 36 of 3,000 seeds failed.

| A sure node whose wall clock is ahead answers pings with | Seeds that failed |
| --- | --- |
| Its own time, as before | 36 of 3,000 |
| The wall clock, if that leads by up to 200 ms | 2 of 3,000: a sure node can be further behind than that |
| The wall clock, if that leads by up to 400 ms (chosen) | 0 of 10,000 |

Sending both times would be exact, but changes the peer protocol. The price of this way: a clock stepped ahead by 200 to 400 ms can make a node that has no other peer in reach `CLOCK_SUSPECT` until it is mended.

With small steps made the commonest fault, 2 of 4,000 seeds fail, before and after, with ttls 251 and 264 ms short. In both a wall clock was set back as its machine was suspended, which hides the suspension just as two stopped
clocks do. The checker's excuse did not reach that case, and we did not widen it. The next section is what came of it.

## What is really undetectable

The daemon's clock is `CLOCK_BOOTTIME`, so a machine that sleeps is no problem. The simulator's suspension is a hypervisor that stops that clock too. If the wall clock is then
set back by as much, every reading on the machine equals that of a machine that was never stopped. A decision may use only local state, so no system can tell. That is all that is undetectable.

We expected a corner of that, to be excused. So we rewrote the excuse as just that sentence (`chaos/blind.go`), and 4,000 seeds of clock faults passed. With **no** excuse at all, only 5 of 500 failed:
frozen nodes hardly ever admitted anything, so the pass meant little. A plot that freezes a node under a wrong clock, and then asks it for 1 kbps, failed 47 of 2,000. The old excuse had
covered any freeze while the wall clock was slow. Each row adds to the one before, on a mix of clock faults alone:

| Change | Failed |
| --- | --- |
| The plot and the exact excuse | 47 of 2,000 |
| A slow wall clock that leaps ahead counts as a possible freeze. So does a disputing peer that has gained since its last answer. | 5 of 3,000 |
| The checker takes an answer's true age. It had gone by the time stated, so a peer 50 ms fast made it seem younger. | 4 of 10,000 |
| A dispute that is kept across a possible freeze cannot confirm the wall clock. | 3 of 12,000 |
| Only a reply that agrees makes a node trusted. A peer's gain is judged without the round trip's margin. An Extend by ttl is refused while the time is unknown. | 1 of 16,000 |
| Steps back of under 10 ms are followed at 500 ppm, not at once. A reply vouches only for what the wall clock had gained before its ping. | 1 of 25,000 |
| A step back counts also while a leap ahead is in doubt, so that a freeze cannot pass for its taking back. | 2 of 30,000 |
| A new dispute withdraws the pings in flight of a node that is not yet trusted, too. A peer whose clock was set back is not repeating itself. | 0 of 30,000 |

Most have one cause: what a peer said before a freeze was still counted after it. The step of under 10 ms was the worst in practice. A wall clock that a time daemon slewed backward
would have dragged a cut-off edge's time with it, without limit.

The price: putting a slow clock right now costs a round trip, or lasts until the heal on an edge that is cut off, as a step ahead always did. The daemon must also read the wall clock second, or a stop
between its two readings would end in such a leap. Our first edit to read Go's clock once a turn had them the other way round.

We did not build counting each ttl from the latest time that any peer has stated. It would shrink the 250 ms, but not the undetectable part, and every ttl would grow by the fastest peer's error.

## Wrong guess

`Now` was refreshed only when the clocks were read. A cluster of one adopts its wall clock when it learns that it has no peers, so for
one step it was trusted while still reading 1970. The simulator found a wiped single node that dated its disk then, and
founded its steward a second time.
