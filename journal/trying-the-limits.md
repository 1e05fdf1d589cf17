# Trying the limits

A model tester spent about 50 minutes on the operator's tools under strain, on real processes, first of 205f613a and then of c5400533 with the fixes below. All processes shared seven cores with two other testers, at a load of 50 to 200. So the times here say little, except beside another build's in the same run.

## What it found

Both bugs came from reading the new code about reroutes for work and sums that grow with an edge's paths. The long runs found nothing.

- [Paths that shared an uplink froze it many times](bugs/paths-that-shared-an-uplink-froze-it-many-times.md). It is fixed.
- [Each grant paid for every former path](bugs/each-grant-paid-for-every-former-path.md). That is fixed, but on busy cores a reroute of thousands of paths is still slower than with 0.9.0.

## What held

Each trial with a load ended by asking for every id that had been confirmed as admitted or released.

| Trial | Result |
| --- | --- |
| A pair with 2.4 million reservations is upgraded and rerouted. Its leader is moved in the middle of that, one half gets a new disk, and then both do. | Nothing was lost, in the load and in a seventh of the rest, and nothing was fenced. A handover cost callers 0.6 s at most. |
| A pair and an edge are filled to the budget of 512 MiB on 0.9.0. They go forward, back and forward, and are refilled, rerouted and wiped. | All 288,000 reservations of each stayed and renewed. No process passed 285 MiB. |
| 100 edges, with five steward machines and with none, go forward, partly back, and finish the upgrade, with reroutes between. Then come `cert renew`, twelve dead edges, refoundings, and a move of every machine. | Nothing was lost. With 120 loaded edges the cores were starved, and that run was ended. |
| Nine runs of 200 to 300 s draw restarts on either release, moves, new disks after exit status 0, crashes, reboots, `cert renew`, reroutes and `finish-upgrade`. Lines are narrowed to between 3 and 20 Mbit/s, under 1,500 to 3,400 operations a second. Three also retire edges, slow two disks and have a `copy_size` of 64 MiB. | Nothing was lost or fenced. The others also had an event for every admit. |
| 24 callers flood a pair with batches, while its leader is restarted, moved and given new disks eight times. | Nothing was lost or fenced. The halves did not pair again during the flood. |
| An edge with 20 paths is cut off, rerouted, and spends all of its quota, while others fill the new link. | With the fix, they booked 19,980 of 20,000 Mbps together. |
| Every disk goes back to a snapshot from the middle of a reroute of 300,000 reservations, from before or after the upgrade. | The runbook worked. All stayed frozen until the fences ended, and then all moved. |

The reboots lost no unsynced writes, and no line had any delay.

## Leads

- If `core-s1` changes its leader just after a reroute of a dead edge, nobody reads the charges again until the new leader's next poll. In the fleet of 100, live edges got `QUOTA_ON_ITS_WAY` for up to 7 s, where the manual says 0.3 s. With a steady leader it took 0.5 s at most.
- In both fleets of 100, the first reroute after a refounding gave `LINK_FULL` for about 2 s, on links that were nearly empty. The earlier reroutes gave none.
- While an edge's paths drain one by one, every poll makes a plan. One reroute of 10,000 paths made seven, and each makes the edge bind its routes again.
- A pair whose disks both take 150 ms for a flush parts and joins about every second. Its callers then got `unavailable` for up to 21 s, while an edge without a standby on such a disk went on.
- Behind 4 Mbit/s, a reroute of 150,000 reservations and a new backup put the other backup behind for 160 s. `status` said so.
- `status` calls reservations stranded, for lack of room, from the first moment of a reroute onto empty links.
