# Spreading a regional steward over the regions

## The problem

All five members of a regional steward were in its region, so that a cut-off region kept its refills. Started again from `init`'s
folders or a snapshot, that region founded the steward a second time and booked its links to 172-180%. And when it came back from
a blackout with two members dark, nothing in it admitted.

## The trade, which cannot be had both ways

If a region can commit alone, it holds a quorum. Then the rest holds none, so its blackout stops the steward, and some commits are on its
disks alone, so putting them back loses those. Weights or three members at home only move that line, and members cannot be moved after the cut has
begun. Transfers between edges with no steward would escape it, at the price of a second way to move quota. We did not build that.

False rejects in the simulator, with 100 edges in four regions and 4,000 reserves a second for 120 s, one seed. One region is cut off from 30 to 90 s.
For the first column, `plan.Rate` counted only the members away from home.

| Scenario | At home, no cut | Spread, no cut | At home, cut | Spread, cut |
| --- | --- | --- | --- | --- |
| `steady` | 76 | 69 | 245 | 265 |
| `evening` | 946 | 959 | 4,283 | 5,138 |
| `rings` | 1,335 | 1,382 | 6,690 | 14,832 |

We expected the loss on full links. Most paths also cross a core link, whose steward was out of reach anyway. The loss in `rings` is
on regional links that are 40-65% full, whose free capacity lies in the pool. That is for the policy to deal out beforehand.
The simulator gives every pair of nodes the same delay, so it does not show that a regional refill now takes a round trip to other regions.

On 24 real processes in three regions, on one loaded machine, six of a region's eight came back from a power loss with both of its members dark.
All six admitted after 0.31, 0.35 and 0.36 s.

## One rating

Founding and repair had a rule each. Both now compare whole sets of members by `plan.Rating`, and a leader exchanges a member only for a strictly better
set, so moves end. An avoided edge serves only where a region would otherwise hold three. One member stays at home and leads. With two
regions the home one takes three, which keeps its refills; one of the two can stop the steward whichever way it is done.
After an upgrade from 14e712e, those 24 processes had spread all their stewards within 0.7 s.

## The old folders still name five founders at home

Spreading protects new clusters. In an upgraded one, `init`'s folders and older snapshots hold a roster whose five members satisfy each other's probes.

| Option | Verdict |
| --- | --- |
| Ask every node outside the region | The upgrade itself would cost a handshake from each member to each node. |
| Wait for the edge's backups to vouch | An idle edge's log does not show a rollback, and a founding would wait for every founder's backups. |
| Leave the new roster with some fixed outside nodes | A new message, its acknowledgement, and more logs. |
| **Recruit the first outsiders from the members' outside backups, and ask those** | Shipped. They hold a replica or a tombstone for good, and the connections exist already. |

Without that rule, all six cases of `TestARegionPutBackDoesNotStartItsStewardAgain` fail. A cluster that had only one region when its folders were made has
nobody outside to ask, and counts as a whole fleet put back.

## Backups

New plans put both backups in other regions. Old plans keep theirs, one of which is outside, since changing every edge's backup at once would
copy every log. The price is that an edge which loses its disk while its region is cut off loses what it admitted since the cut.
