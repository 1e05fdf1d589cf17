# Modelling the founding

## The problem

An added or refounded steward had just come to [need only a majority of its founders](what-the-replicas-need.md), because the first process to have a founder's id skips the recovery probe.
The first form of that gave two ledgers, and chaos found it in only two seeds of some 15,000. So the second form got [a model](../verify/model/README.md#founding).

## What was wrong

Each fault lets two machines of one node make a majority with one other founder each. The first four were seen while the code was read for the model, which then gave a history for each. The search found the fifth.

| Fault | Switch | Fix |
| --- | --- | --- |
| A refounded Arbiter whose first leader was of feature version 5 closed no places, so a replaced machine won its place again. | `NO_REFOUNDED_DOUBT` | Leave from an Arbiter that is younger than the steward counts as an untrusted disk. |
| The original and the clone of the Arbiter's only voter each gave themselves leave. Bars covered that only for a steward of one. | `NO_LONE_DOUBT` | So does leave from the node's own lone Arbiter, for a steward of several. |
| A founder that was younger than its order probed, but on a trusted disk made do with a bare majority. Trust says nothing about a disk that was lost. | `NO_EMPTY_DOUBT` | It needs every answer that an untrusted one does. That deleted `startFounder`. |
| `refound` sent the same order again through another edge, which could reach a founder's other machine. | `NO_ORDER` | Each attempt dates a new order. |
| Two machines were both set up from `init`'s files. The silenced one rebooted on a trusted disk, drew a higher incarnation by chance, and needed only a bare majority. | `NO_SMALL_STEP` | An intact replica steps by up to 2^16, and any other by up to 2^32. So it is told of its twin, and doubts its disk. |

The last is older than the new founding. Its fix is by odds: the small step still passes a twin about once in 65,000 such histories, and two clones of a trusted disk, which the operator's word rules out, now draw one number as often.
An exact rule needs the probe to name its previous incarnation, which a version 5 member would not check.

Two other fixes for the first were weighed and not built. Asking for feature version 6 misses an Arbiter that was refounded before the upgrade. Deleting the closing of places, and going by dates alone, would rest safety on the clock of whoever ran `apply`.
That clock still matters after a refounding by version 5, if it ran ahead by more than the time between the two commands.

Two failures of the model were its own. It lacked the debt that outlasts a reboot, and it let an intact replica's incarnation pass every other. Both are now switches.

## Two doubts that came to nothing

**A trusted only member leads once some node answers.** It draws at most 64 witnesses, so it seemed that the one edge to return from a blackout might never be asked. A hint from each edge that knocks was built, and then deleted:
an only voter also canvasses every node, and any answer counts. So it waits only while it has nobody to serve, and the fault model's first row holds. A test now shows that with 128 nodes.

**A cluster's first founding needs three of three.** `NO_FIRST_PROBE` commits two entries on trusted disks, so the wait stays.

## What chaos found beside it

| Build and seed | Fault | Fix |
| --- | --- | --- |
| 03016429, 1048512 | A disk went back to a plan that still trusted it. Its replica adopted the later plan, and yet went on with a bare majority and voted twice. | Such a plan unbinds the disk. A replica that hears of none before its probe ends still believes the old plan. |
| 03016429, 1053920 | A pair shrank to one. The one that stayed never heard that this was committed, and the one that left had the longer log and so gave no vote. | A follower with no leader applies a change that its probe shows to be committed. |
| 01d2eb55, 5005497 | Machines waited 30 s for edges to give them a plan that only a dark machine had named. | They wait only if an edge has named one. |

## The other models

Three no longer described the code, and still hold now that they do. `tail` gained lasting tombstones and the shared tick, `start` a folder that moves after a start that never reached home, and `backups` the copy that is taken last.

The rebuild had dropped three variants about `fence end`, with nothing in their place. `ending` has them again, and shows that a logged order may outlast a break, which had only been argued.
It also shows that the operator's statement was too weak. It spoke of what the old machine *admitted*, but an ended fence moves restored reservations into that machine's quota too. It now says "admitted or restored".
