# Fibre cuts

## The problem

Removing a cut link left its reservations booked and renewing on it, while new ones filled the protection link. The books said 192 Gbps of 200
where the link would carry 333.

## How edges learn of it

The plan was the obvious place, but changing it needs the one steward that orders plans, and a cut is when stewards are likeliest to be out of
reach. So a link's state is a last-writer-wins value in its own steward's ledger. Both sides repeat what they know in every full exchange, which
also carries it across a lost disk and a refounding. Because of that the leader need not wait for the commit before it tells the edges.
Edges log the state. One that is cut off from that steward does not hear, and goes on admitting within its quota.

## Moving

A move is a Modify that the edge makes, so it needs no argument of its own for safety. The mover logs nothing but the moves and one flag, which
makes the `stranded` event happen once across restarts.

- Each route keeps the sum of its rates, so the edge asks for all the quota in its first message, before it has found the reservations.
- It finds them by one scan of the book, in slices. An index from routes to entries would have taxed every Reserve for a rare event.
- Ordering classes within an edge is not enough, since an edge with only television asks as early as one with calls. Each class asks one refill
  after the one before. That began as a fixed 100 ms, and new requests wait behind the move for all that time.
- What has not moved after a second is recorded as stranded. Recording it at the first lack of quota would give nearly every reservation two events.

| Measure | Result |
| --- | --- |
| With the mover at full speed, as in this whole table: 1 million reservations of three classes, 400 edges, one link; simulated time with 5 ms round trips (`BenchmarkFleetCut`) | 0.18 s |
| `primetime`, 400 edges: 386,000 that all fit; 425,000 of which 61,000 do not | 0.13 s; 1.15 s to the last `stranded` |
| One edge's own work, 1.5 million (`BenchmarkCut`) | 0.42 µs each, in steps under 1 ms |

## Real processes disagreed about latency

The simulator charges nothing for processor time, and the mover's steps are short, so I expected admits not to notice. They did. `primetime` on 16 real edges
that share one quiet machine and one disk, 3,000 reserves a second for 15 s, with two cuts; the range of three to nine runs, over the whole run:

| Reservations on the two cuts | Mover | p99 | Longest admit | All fit | Some do not |
| --- | --- | --- | --- | --- | --- |
| 56,000 | No cut | 1.9-2.2 ms | 4-6 ms | | |
| 56,000 | Full speed | 1.9-2.3 ms | 13-27 ms | 0.13-0.15 s | 1.1 s |
| 56,000 | Spread over 0.7 s | 1.9-2.3 ms | 5-6 ms | 0.97 s | 1.3-1.6 s |
| 500,000 | No cut | 1.9-2.3 ms | 5-8 ms | | |
| 500,000 | Full speed | 5.8-26 ms | 31-100 ms | 0.45-0.64 s | 1.1-1.2 s |
| 500,000 | Spread over 0.7 s | 3.0-4.0 ms | 17-56 ms | 1.0 s | 1.6-2.9 s |

The smaller load is already more for each edge than a million over 400. Each move is also a log record, two copies for backups and an event that the load
generator reads. I did not find out which of those the admits wait behind. The spread mover is the one that is kept, since the 5 ms are a promise and the 2 s a target.

## Who gets the room, and three mistakes

Stranded reservations have a claim on the links that they wait for, and new requests of their class or a later one get only the slack beyond it.

1. **Asking for everything on every link** hoards a roomy link while another one holds the move up. So at first I asked for the whole amount only on
   the share that was short. With classes a link is three shares, which took turns at being short while the others handed their quota back: 1 Gbps of
   new room moved one reservation a refill. A move now asks for everything everywhere unless some share is full, hopeless or has given nothing for 300 ms.
2. **Claims were local.** A user released 1 Gbps at one edge and saw six new admits at another, while 141 reservations stayed stranded at two more.
   The steward now serves retries only from what the movers' wants leave, and tells the other edges that the link is full. Slack that an edge already
   holds, or frees itself, is still its own until it is recalled, since no decision may wait for the network.
3. **Waiting edges kept their crumbs.** Room for one more reservation lay in parts at several of them, and none gave its part up.

A reservation that is too large for a link with room makes no claim. Otherwise it would cause false rejects for as long as it lived.

Parts are gathered only once the steward hears of them, which may take until the next renewal. After the first second, the steward does not rank the classes of different edges. Only class limits protect the important ones then.

## What `link-up` does

It moves nothing. The books must follow the traffic, and only the operator knows when that is switched back. A second mass move could also strand
reservations that are being carried well. New reservations take the main links again, a Modify brings one home, and a later cut of the protection
links moves them all. Restored reservations are never moved, because that would make them ordinary on terms that the edge is not sure of.
