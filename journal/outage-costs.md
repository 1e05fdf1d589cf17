# What each outage costs

## The problem

The scenario `faults` lasts a minute, and its victims' links have room. It showed 8 false rejects a million at 400 edges, while an
operator who moved one edge to a new machine found it useless for four hours. A fence costs nothing at first, because the restored
reservations still use what it holds. The cost grows as they end, so only a long run on full links shows it.

## The method

`benchmarks/recovery/outages` has 24 edges in three regions, each with about 3,750 viewers who stay 375 s on average. Every uplink,
regional link and the core is 90% full, `max_ttl` is 4 h, and a run lasts 11 minutes. Each outage is run with ttls of an hour, and with
ttls of 90 s that are renewed every 30 s. The baseline is the core of 14e712e under the same clients and judge. It cannot end a fence
under traffic, so that event does nothing there.

Seed 1, commit 9b9ae6d. Where two figures stand together, they are for the long ttls and for the renewed ones. Frozen capacity is what
fences and dead edges hold of the regional link beyond their live reservations at the end, as a share of one uplink.

| Outage | False rejects, 14e712e | Now | Frozen, 14e712e | Now | To full service, 14e712e | Now |
| --- | --- | --- | --- | --- | --- | --- |
| Planned move | 5,456; 5,463 | 0 | 79%; 98% | 0 | never | at once |
| Dead disk replaced | 5,455; 5,465 | 0 | 79%; 98% | 0 | never | at once |
| Machine destroyed, no command | 5,464; 5,465 | 5,452; 5,579 | 79%; 98% | the same | never | never |
| The same, fence ended after 60 s | 5,464; 5,465 | 480; 619 | 79%; 98% | 0 | never | 0.02 s |
| Blackout, six of eight return, trusted disks | 34,547 | 7; 9 | no leader | 158%; 195% (the two dark edges) | never | 0.39 s |
| The same, untrusted | 34,547 | 31,817; 32,533 | no leader | 639%; 785% | never | never |
| The same, fences ended after 60 s | 34,547 | 2,831; 3,597 | no leader | 158%; 195% | never | 0.02 s |
| Crash while cut off for 2 min | 1,234 | 0 | 0 | 0 | 120 s | at once |
| Crash while both backups are down | 1,227 | 0 | 0 | 0 | 120 s | at once |
| Every process restarted | 7; 9 | 0 | 0 | 0 | 0.04 s | at once |
| Power loss, trusted, also after a cut | 0 | 0 | 0 | 0 | at once | at once |
| Power loss, trusted, whole fleet | 5 | 5 | 0 | 0 | 0.03 s | 0.03 s |
| Power loss, untrusted | 0 | 5,450; 5,565 | 0 | 79%; 98% | at once | never |
| Clean stop for good, 10 s later | 0 | 0 | 10.5% | 2.1% | | |
| Cut off for an hour | 0 | 0 | 0 | 0 | | |

## What it shows

- A loss of power on an untrusted disk is the one row that got worse, and it got as bad as a destroyed machine. That is the price of not
  believing a disk that may be a clone. An edge's fence covers nearly all of its own uplink, so "renews where there is room" means little
  there: with 90 s ttls 2,945 reservations lapsed, against 3,151 before, and 2,237 although the operator acted after a minute.
- A stopped edge's slack comes back, but what its reservations used stays held after their clients have gone: 71% and 89% of an uplink by the end.
  The 2.1% after 10 s is that, and not slack.
- The hour's cut is an easy case here. Demand is steady, and an edge's use strays by about 2% where it has 10% of slack.

## What we got wrong

- Frozen capacity first came from the steward's own word that an edge was silent, which takes over 10 s. So the earlier release seemed to
  freeze nothing after a stop. The simulator now counts the quota of an edge that it knows to be down.
- The first test of a zeroed tail passed on the earlier release too. It zeroed a fixed 4 KiB, which reached past what the backups had, so a
  witness caught it. It now zeroes only what was written after the cut. We ran the tests of snapshots, clones, moves, crashes, the blackout
  and the clean stop against 14e712e's binary in the same way, and each fails there.
- The test of a clone found a fault that the simulator could not: peers wrote only to a node's newest connection, so every answer went to
  the clone, and the original never heard that it had been superseded.
