# A checker that is not told what was lost

## The problem

The checker used to be told when a disk was lost. It then forgot the edge's reservations, kept their bandwidth as ghosts, and
failed the edge if it vouched for one. That stopped working for two reasons. A lost disk may now lose nothing, since a closed log
can be inherited from a backup. And two processes of one edge may now answer at once.

## Options

| Design | Verdict |
| --- | --- |
| Have each fault work out whether the start should be in doubt, and tell the checker | It repeats the verdict's logic in the test, so a shared mistake passes. Not built. |
| One record for each machine | A clone of a closed disk rightly vouches for its original's reservations, so the records would have to be merged. Not built. |
| One record for each incarnation that the edge declares | Chosen. |

A fault now only excuses doubt. While a process stays in an incarnation, it is held to all that the incarnation has acknowledged,
whatever has happened to its disk. What other incarnations acknowledged stays counted until it expires or an operator attests that it is
gone. The slack of every running process of an edge is added up, which catches two copies before either spends.

A request that waits for quota is decided out of turn. Answers that rest on the log leave in order, so its turn is placed after the last
one answered by that process. Placing it only among the requests for its own id gave false alarms with listings, in 6 of 2,000 seeds.

## Seed 900022379

It was the checker's fault. A leader committed a grant, sent it, and discarded its replica for a refounding, all in one step. The checker read
ledgers only between steps, so it never saw the grant. Reading them before each statement was not enough once followers relayed statements at the end of
a step. They are now also read between the inputs of a step.

## Faults in the product that fresh seeds found

| How often | Fault |
| --- | --- |
| 1 in 70 | A leader's view panicked when a class's limit had been dropped but not yet committed. |
| 1 in 1,000 | Renewing a restored member of a group charged it in full, and that quota never came back. |
| 1 in 4,000 | After a lost disk, a repeat of a live id was rejected for a suspect clock, which says that it holds nothing. |
| 1 in 12,000 | A late merge of a backup's copy forgot the tombstones that had no date yet, and a released id was admitted again. |
| 1 in 10,000 | A late fetch returned the copy of a later incarnation. The earlier one absorbed it, took the later for a former one, and checked in over it with reservations and no quota. |
| 1 in 12,000 | A process that never trusted its clock left an old memo of the time in the boot mark, and the next one resumed from it. |
| 1 in 39,000 | The memo lagged a wall clock that had been set back, so a resumed process missed a freeze. |
| 1 in 39,000 | A tombstone on a start's own old disk denied an id that a later incarnation had admitted again. |
| 1 in 68,000 | A steward was refounded while restored reservations were being kept. The edge no longer said that it was in doubt, and nothing covered them. |
| 2 in 105,000 | A sealed log is a proof only because the steward remembers later runs, and a refounded steward remembers none. A disk that had gone back passed as current. |

The last two could overbook, and both need a refounding, which the Spin model leaves out. The rates are counts over the seeds of one build, so they are rough.

A sweep of 100,000 seeds at fb56533 then had one failure, a ttl that was 60 ms shorter than the allowance permits. A clock that was not yet trusted had its wall clock
set back and was then frozen. It asked its peers afresh after such a gain only if it was trusted, so replies from before the freeze confirmed a slow wall clock.
25eaecd fixed that, and only 13,211 seeds were run after it.

One of those failed. In seed 7010176 at 0a078c8, an edge is retired while it is frozen. The new plan gives it no peers, so its clock takes it for
a cluster of one and trusts its old time again. It then lists a reservation that expired 3 s earlier. A retired edge holds no quota, so nothing is overbooked.
A retired node now keeps its old peers, which turn it away, so it is as if cut off.

Scripts found two more. A fleet that was put back within one boot passed its own recovery probes, although every boot mark contradicted its log.
And a refounded steward's fence outlasted the operator's word for minutes, unless the edge that kept reservations was the last to report.

[A later entry](finding-refounding-faults.md) tells how such faults came to be found hundreds of times sooner.

## Planted bugs

Chaos alone missed several of the new bugs in 500 seeds, among them a check-in with no compare-and-swap and a close that leaves the mark. Each needs three or
four events within milliseconds. A plot in the chaos mix would make every seed slower and still be a matter of luck, so those bugs are run against a script,
with the same checker. Each takes under a second and does not depend on how seeds shift.

## Limits that the faults keep to

Untrusted disks may now be put back or cloned at will, where every rollback once needed a witness. What remains is in `chaos/assumptions.go`.
These limits were added after seeds failed without them. None is a fix: each is a case in which the product can still go wrong.

- While an original still runs, its clone's replicas count as old, because the original may go on committing.
- A majority of a steward's members never run twice, and so a cluster of one is never cloned. Old and new machines would each elect a leader.
- The newest plan is never lost together with the majority of the steward that orders plans.

Two more were lifted by fixes: one of two voters may now go back, and a machine may be replaced while a plan is on its way ([small-stewards.md](small-stewards.md)).

## Sweeps of 100,000 fresh seeds

Each sweep ran on the fixes of the one before, with a quarter of its seeds dense in refoundings. [recovery-verdict.md](recovery-verdict.md) has the product's faults.

| Commit | First seed | The product | The harness |
| --- | --- | --- | --- |
| d8f341d | 50,000,000 | Two needless doubts from an old standing | Twice, the newest plan was lost with the first steward, which is a stated limit. |
| 416c495 | 60,000,000 | A class passed its limit. A damaged log of plans cost a second fence, which was left so. | A reply's age went by the peer's corrected clock. |
| ef290d5 | 70,000,000 | An event was shown before any check-in. | Trust that only a lost plan stated was still counted. |
| 96ebb95 | 80,000,000 | A founder took its disk for new, and a steward had no leader. | A refusal was judged by what the steward learnt afterwards. |
| 556fe0b | 90,000,000 | None | A run was not allowed to be superseded by a machine beside it. |

A sixth sweep, at 647672a from seed 100,000,000, had one failure, which is not fixed. In seed 100047420 a steward is refounded on a single edge, and a replaced machine of that edge boots 20 ms later and founds it too.
Their ledgers then differ. That is the stated limit of a steward with one member, and the seed still fails.

No link was overbooked in the first five sweeps. Three of the harness's six false alarms came from the new rule that an excuse pays for one doubt.
That rule also found the product's needless doubts, so it stays.

Two of my fixes were wrong at first, and a second reader caught both by reading, where the seeds had passed. A third put a map into the ledger, whose encoding has no fixed order, and only the test of exact replay showed that.

## Running many seeds

One process on 14 threads made 27 seeds a second on a crowded machine. Single-threaded processes that collect less often made about 130 on 14 cores
and 160 on 24, though the machine was also quieter by then.
