# Making doubt cheap to end

## The problem

Once a start needs proof, doubt is common: every power loss of a virtual machine without `trust_disk` is one. In 14e712e the fence covered 88% of a busy
edge's uplink for 4 h 10 min, restored reservations could not be renewed, and `fence end` ended them all, so it needed the traffic stopped.

## Keeping the restored reservations

A reservation crosses links of several stewards, and each ends its own fence. Something must hold in between. The options were weighed on paper, and the chosen one was attacked in Spin.

| Option | Flaw |
| --- | --- |
| Stewards first, then make the entries ordinary | The first steward's credit looks like slack, and is spent or returned before the last has answered (`NO_CHARGE_FIRST`). |
| Entries first, then ask the stewards | Use exceeds quota for a round trip, so the edge rejects everything. Worse, an Extend is free for an ordinary entry, and can outlast a fence that was never converted. |
| A provisional credit, with the horizon capped at the fence's | Safe, but it needs a second kind of quota in every rule that reads slack. |
| **Set aside `need - fence` from the slack** (chosen) | One term in one formula. It is zero while the fence covers the need, and becomes the whole need in the very statement that brings the credit. |

The same term handles a need that exceeds the fence. That is no rarity: a release in the last 80 ms is lost with the disk, while the return that followed it reached the steward.
Refusing outright would fail at peak, on whichever of 100 links it happened. So the edge's own slack covers the difference, and the command refuses only if that is not enough.
The model added that entries become ordinary only when the quota really covers them, since a fence can also vanish by lapsing.

The command ends every fence of the edge up to the start that it showed, not only the last one's. Two power cuts in a row leave two fences, and the restored
reservations may belong to either.

A refounded steward has one fence for all the edges that it awaits, and what one of them restored may be another's by now. So it credits nothing until every awaited edge has an order.
The orders wait in the leader's memory, since each edge repeats its own. Keeping them in the ledger would have needed a rule for an edge that falls into doubt again meanwhile.

## A clean stop's slack

The offer is in the ledger and not in the leader's memory, because a stop of a whole region causes elections, and a lost offer costs four hours. It states what to
*keep*, so grants that were in flight come back too. It also records the close's position. Otherwise a trusted disk that lacks the last frames could believe in a reservation whose bandwidth had gone.
At first what the run had reserved stayed held until its horizon. With 90 s renewals and a `max_ttl` of 4 h, that froze all of an edge's use for four hours after the last of it had expired.
So the offer also carries the last expiry in the book, and taking it lowers the horizon to that, by both clocks. One time for the whole edge was chosen over one for each link,
which would need a deadline on every total and gains only where some links carry no long reservation at all.
An offer is made only once the run's own disk has synced the close.

A trap: the ledger's operations are CBOR with `omitempty`, which drops a pointer to zero. `Accept` first named only a node, so for node 0 it
would have encoded as no operation at all. Followers used to skip such entries in silence. They now stop, and a test encodes the new operations with zero values.

## What a rejection says in doubt

`LINK_FULL` promises that the id holds nothing. After a lost disk the edge cannot know that of any unknown id.

| Option | Verdict |
| --- | --- |
| Answer `data_loss` in place of every rejection | Callers lose the retry time and the link, for hours. |
| A new field beside the reason | Programs written to the released docs would still be misled. |
| **`CATCHING_UP`, with the link and the retry time** (chosen) | It is the one reason that already says nothing of earlier attempts. |

## What could not be fixed

An id that was admitted *and* released within the lost tail can be admitted again by a repeat of its Reserve, within the minute for which it should stay dead. No copy of either record exists.

| Option | Cost |
| --- | --- |
| Refuse every unknown id for a minute after any doubt | A full minute's outage for each, against targets of 1 and 2 s. In `faults` at 400 edges, one such edge alone is 0.06% of the requests. |
| Hold a Release's answer until a backup has it | It breaks promise 3, and releases would fail while cut off. |

Neither was built. The second admit is charged like any other, so nothing is overbooked. It needs a caller that repeats a Reserve after its own Release, and a disk that is really lost or put back:
after a mere power loss the log holds every release.

## Backups

- **The idle edge** stopped seeding new backups because route notes were put in the log's buffer without making a frame due, and a compaction starts only on an empty buffer.
  `commitlog.Append` is now the only way in, and always makes a frame due.
- **A former backup** erased its copy on seeing the new plan. It now offers the copy to its edge twice a second, until the edge says that its present backups have synced a whole one.
  The offer also tells a wiped edge where else to fetch from, which a list in the plan would have needed a second `apply` to clear.
- **Shipping** every 40 ms to both backups was 54 messages a second for each node, of a budget of 125 for everything. Frames now gather for 100 ms less the measured round trip, between 40 and 80 ms,
  and the two backups are kept out of step. A fixed 80 ms would have broken the promised 100 ms on any path longer than 20 ms.
