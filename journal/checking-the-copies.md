# Checking the copies at every step

126,000 seeds of chaos saw none of the bugs by which model testers lost whole books. This is why, and what chaos does now.

## Why it saw nothing

| Reason | Evidence | Now |
| --- | --- | --- |
| A copy was judged only by what a later restore showed. That needs the edge to lose its disk within a ttl of seconds, and an edge in doubt may rightly lack anything. | A keeper that ignores gaps, planted in the tiny build, now fails 71 of 100 seeds at the step itself. | Two rules are checked against the disks. |
| With the shipped limits a book was restated in one frame, so no copy was ever partial. | The same bug failed 0 of 100 seeds there. | Some seeds use the longest ids and owners, and it fails about 1 in 200. |
| Lines had no limit, reads never failed, and no caller named a revision. | The code for each was never run. | All three are faults. |

## The check

`chaos/frames.go` keeps every frame that an edge writes, as a tree, since disks are cloned and put back. It finds those frames in the bytes that a keeper stores, from the end backwards, so it needs neither the header's word nor its size.
`chaos/custody.go` then holds the nodes to two rules.

1. **`false-copy`.** A header that says "whole" has a base, its trim and every frame since. A receipt gives only what its disk has synced. An edge shows a backup as caught up only if that has synced a whole copy.
2. **`copy-erased`.** When a trim drops a reservation that the checker knows to be acknowledged and live, its latest terms must be in what is left, or in the writer's own synced log, or in a whole copy on another disk.

What has ended is for the checker to say, and not for a log, so a wrong tombstone excuses nothing. Five planted bugs show that each rule catches what it should, the rarest in about 200 seeds.

It found [one bug](bugs/erased-copy-is-vouched-for.md) at once, and [another](bugs/twin-cleared-before-the-merge-is-saved.md) in some 20,000 seeds.

### What it lets pass

- An erasure that rested on a copy which a fault took while the order was on its way. No node can know.
- An erasure by an edge that a plan has left with no backups, and that of an unreadable copy whose records are on the edge's own disk.
- An id that a second incarnation has changed. Which terms stand is the merge's business, and `bad-merge` and the merge's property tests cover that.

### What lost

- **Replaying each copy with the edge's own code.** It would share that code's mistakes about what is whole.
- **Counting any copy that ever held a record.** Two backups that are both written over would each excuse the other.

## The new faults

- **Narrow lines** carry 3 to 100 kB a second, in one queue for all of a machine's peers. A message that would wait over 5 s is lost.
- **Failed reads** strike copies and the plan, also across a keeper's start. Three in ten last until the copy is written afresh, which must need no command unless the edge cannot start without that backup.
- **Modifys name revisions**, and are replayed after later ones. `undone` is a change that only a Modify of an earlier revision can have made.
- **Many disks are put back and declared so**, among any other faults. Without the declaration, the other faults hold off for 2 s and then go on.
- **A lone steward machine is cloned**, and the founders of an added steward may run twice.

## The restraints that stay, and why

- **A witness must be in the plan that the members go back to.** All five members went back to how `init` made them, and the only edges that remembered had been added since. The members founded the steward again, and led for 60 ms until one was heard.
  To them that is the first founding, and only a wait at every founding would narrow it. The same goes for a snapshot of every node of the old plan, whose lone member knows nothing of one that has joined it since.
- **A witness must remember more than any member that is left.** Three of four went back, with the only edges that had been served while the fourth was down. The fourth's log was believed, and no surviving node knew better.
- **While the original of a lone member runs, no disk goes back, and most nodes keep their disks.** The other nodes' [bars](bugs/new-node-heeds-the-original.md) are all that silences it.

## Mistakes of the checker

- A receipt that had been delayed for 9 s put an edge in doubt after the cluster was taken to be in order. Order is now demanded again once every delayed message has arrived.
- A quiet backup showed a clone that it was superseded, while the backups were being waited for. Order is now demanded after that wait too.
- A lone member's original took the lead back from its clone, made promises and lost power. The clone rightly would not lead without those, and showed that it lacked them, but the simulated operator did not refound the steward.
- Ending a fence cleared the record of a release, and the copies were then asked for the released reservation.
- The wait for order left out edges that are leaving. One checked in after it, which rightly fenced its quota for ten seconds while callers were being timed. It is now waited for.
- The checker took the longest history of a steward for the true one. Between a lone member and its clone, the later term is. Whatever the edges hold must still be covered by that ledger.
