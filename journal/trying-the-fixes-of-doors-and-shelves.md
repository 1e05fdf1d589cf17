# Trying the fixes of doors and shelves

A model tester tried the fixes that two others had made, in [the doors](trying-the-doors-at-their-limits.md) and in [the shelf of older events](trying-a-record-under-load.md). That took about 35 minutes, on nine cores that others used too. No latency was judged.

## Finds

Each was shown on real processes with a control, and each is fixed.

| Find | Came from | Older than the fixes |
| --- | --- | --- |
| [Both halves of a pair exited with 0](bugs/two-stops-relied-on-each-other.md), and new disks lost their events | Reading | Yes, in 0.9.0 |
| [Restarts let a flood push out a quiet tenant's events](bugs/a-restart-forgot-a-flood.md) | Load | Yes, in 0.9.0 |
| [The gate passed a viewer whose booking had expired](bugs/the-gate-passed-a-viewer-too-late.md) | A lead | Yes, in 0.9.0 |
| [A session with one address renewed at another edge](bugs/a-session-with-one-address-renewed-at-a-stranger.md) | A lead | Yes |
| [A client that started at another edge's address stayed there](bugs/a-client-that-started-at-a-strangers-address.md) | Reading | Yes |
| [A stray request ended a live call](bugs/a-stray-request-ended-a-live-call.md) | Reading | No |

I first put the flood's loss down to my small `copy_size`, since 24 MiB held. But the loss grows with the number of starts at any size.

## What held

- **Floods.** Two tenants flooded beside a quiet one, in twelve runs of about a minute and 350,000 to 520,000 events. In all but one, nodes were killed, paused, stopped and given new disks. The runs had pairs, a small disk, both values of `trust_disk`, and once nodes that went back and forth between 0.9.0 and this build. No node exited by itself. Only the three runs with restarts and 6 MiB or less lost events, and two of them were repeated after the fix and held.
- **Slow stops.** A backup and a standby that had the only copy exited with 4 on stalling disks. Before the fix for slow stops, that backup exited with 0.
- **Stops together.** An edge and a backup, two backups, and a standby and a backup always left a folder with every event.
- **Screens that share a client.** With one of two gateways hung, 72 Python sessions all followed their subscriber, at one to three for each client.
- **Rx.** In fourteen stops of a gateway, each with a takeover, about 2,800 updates and terminations at the other gateway than the admit's were answered. All got 2001, and the books matched. Half of the stops had another edge dead.
- **The first scripts.** Eleven of those that first showed the bugs still hold after my fixes.

## The tests that the fixes changed

None is weaker.

- The helper `poolHas` only follows a new signature, and Rx's fake edge only gains a fault.
- `TestASessionFollowsItsSubscriberAwayFromAnEdgeThatHasStopped` has the same steps in a helper.
- The fake edge of `TestAClaimThatTheEdgeCouldNotDecideIsMadeAgain` now gives reasons, as a real one does. I also gave its admit a time left, which the gate now reads.
- The gateway's fixture now says that edges serve `Ensure`, so its short viewers make claims. The gate's other way keeps a test there with a ttl of an hour.

## Leads

- A gateway that stops during a takeover often takes 4 s. By my reading, a search's round waits for followers that have ended. No answer was late.
- A search now repeats any failed read ten times a second, for each round. That could add to the load of an edge that refuses reads.
- A Python or TypeScript client keeps the first edge's name for good. If its address and its subscriber pass to another edge together, and the subscriber then moves again, its session stops where it could have renewed.
- A half of 0.9.0 does not say that it is stopping, so a mixed pair can still exit with 0 twice.
- The fix for a revoked token was only read, and its script run again. I did not try `finish-upgrade`.
