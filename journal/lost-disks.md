# Whose word a restart needs

## The problem

An edge whose disk went back in time has forgotten admits, and will spend their quota again. The starting design names
witnesses (backups and stewards) but leaves open whose answer a restart must wait for. Every choice trades a hole
against an outage. These were weighed by argument and then attacked in the simulator.

| Rule | Hole | Outage |
| --- | --- | --- |
| The link's steward alone | It hears a position only with a return or a renewal, up to 10 s old. | None |
| Every backup | None | One dead backup stops the restart: 19% of restarts while a tenth of the fleet is down. |
| One backup, then the steward alone after a time-out | The time-out is a switch that turns safety off. | None |
| One backup, then fence everything after a time-out | None | Hours of lost capacity for what was probably a healthy disk. |
| **One backup, and up to 250 ms for the other** (chosen) | The backup that answers was itself behind, and the disk went back in place. | Both backups dead: 1% while a tenth is down. |

One backup is in the edge's region and one outside, so a region that is cut off and a region that is killed each
leave one. Copies and wipes never depend on this rule: file identity and emptiness show them.

## Things that were not obvious

- **Check-in must wait for the backup too**, not only admission. A rolled-back edge that checks in first sees its
  forgotten admits as slack, and hands them back to the pool.
- **So must expiry.** An old disk would end a reservation whose extension only a backup knows, and its tombstone would
  then beat the restored record.
- **Runs are not enough; a life is needed.** After a wipe, each steward remembers a different run of the old disk. With
  only runs to compare, every late steward looked like a new loss, and each would have fenced the fresh quota again.
  Marks carry a life id, and a life that is known to be lost is not news.
- **A restored reservation that expires is still unknown.** Its extension may have been in the 40 ms that were lost. It
  leaves a tombstone under a second key, so a delayed Reserve is refused while Get says "may have been lost".
- **A late backup can revive.** It may come back minutes after the restore with a record that was released meanwhile. Ids
  that end while a backup is unheard are kept for the whole 10 minutes in which a copy is still accepted.
- **Wrong guess:** an empty disk was first taken as lost only if a witness remembered something. The simulator showed an
  edge saying "not found" for live ids after its witnesses had lost their memory too. Any empty disk that `init` did not
  make is now lost.

## Lives need an order

A wiped edge that had admitted and restarted could hear from a late backup of a life that it had never known. It took that for a rollback, and
fenced itself again. Fresh seeds showed it about once in 100,000, and the guarantees stated it as a limit.

Two histories look alike to the disk and its witnesses. In one, the unknown life X came before this one. In the other, X came after, and the disk was then rolled back in place over it.
The first must not fence and the second must. No message links X to this life in either, so only time can tell them apart. `rig/lives_test.go` plays both.

| Option | Verdict |
| --- | --- |
| Take any unknown life for an earlier one, once a disk has been lost | Misses the rollback. That trades a refused Extend for a stale answer. |
| Fetch the copy and compare birth times | Does nothing for a steward, which keeps only a mark. And lives within the clocks' error of each other stay unordered. |
| Put the date in the life's id | The same gap, but no change to any message or format. |
| The same, after a fixed 500 ms | Exact, but a test wants a wiped edge ready within 500 ms. |
| **The same, after the measured error** (chosen) | Exact, and about 130 ms on a sound network. |

The id is the earliest that the time may be, taken once that is sure to be after the run began. So it is a true instant of that life, and lives do not overlap.
Until then the life has a name that no witness hears. Dated ids are even, and the random ones of `init`'s folders and earlier releases were always odd, so those count as older.
The options were weighed by argument, and only the last was built.

A disk's birth time had the mirror problem. It was the clock's reading, so a slow clock made a new disk seem older than a steward that the last disk had founded, and it founded that again. This too was a stated
assumption. It is now the *latest* that a sound clock may read, which leaves only the operator's clock to assume. An end-to-end test then refounded 200 ms after a wipe, and the new disk declined to found, so `refound` now waits 600 ms.

## Reads wait for a backup too

The starting design lets a restarted edge serve reads from its disk at once, marked as unconfirmed, and we built that. The
independent check rolled a disk back in place, restarted it cut off, and got 105 stale answers in 2 s: modifies and
extensions undone. They were all marked, but an old disk is supposed to catch up before it answers, and a caller that ignores
one field is misled. Worse, a repeated Reserve of a live id was *rejected* while a wiped disk was being restored.

We weighed a short grace after the start, then marked reads. It leaves the cut-off case as it was. So now an edge says
nothing about any reservation until a backup has vouched. The price is that an edge that restarts while cut off cannot be
read until the heal. `unconfirmed` remains for what a backup has vouched for but a steward has not, and for restored records.

The simulator added one more rule: a backup that is new or wiped says "I know nothing" of any disk, old or not. Its word
now counts only if the other has answered too.

## Backups do not sync each frame

At 25 shipments a second to two backups, 400 edges on one test disk would add 20,000 syncs a second to a disk that does
12,000. A backup writes at once and syncs within a second. That loses admits only if the owner's disk is destroyed in
the same second that both backups lose power, and their bandwidth is fenced even then.

## Refounding

A refounded steward fences each link whole and lets each edge claim what it holds. At first an edge could claim only what
it *used*. A trial with real processes showed the cost: a refounding nearly always has a dead sharer, so the survivors'
slack (24 Gbps each on an idle 400G link) went into the fence, and they admitted nothing for hours. Slack may now be
claimed too, but only before the edge's old horizon, since a later one may have been reclaimed without hearing of it.

Two more details matter. An edge that is
itself in doubt may claim, but cannot lift the fence, since the old ledger's fence for it is gone. And a capacity raised
while claims are outstanding goes into the fence, because the old ledger may have been draining from that higher figure.
