# Trying the upgrade and the last doors

A model tester tried a rolling upgrade, and the fixes that the testers of [the doors and shelves](trying-the-fixes-of-doors-and-shelves.md), [the shares](trying-the-shares.md) and [the hot edge](trying-the-hot-edge.md) had made. That took about 15 minutes, on nine cores that others used too. No latency or rate was judged.

## The upgrade

Nobody had tried one since the edge began to reuse its buffers. Each run began on 0.9.0 with TLS and tokens. It took every node and the gateway forward, back and forward again, and then ran `finish-upgrade`, all under load.
The load was that of the hot edge's trial: gRPC, streams, JSON and batches, with ids that vouch for their own terms. Every answer, event and listing was checked. In the end each confirmed reservation had to be there, and each confirmed admit and release had to have its event.

| Nodes were | Cluster | `trust_disk` | Before the last check | Admits |
| --- | --- | --- | --- | --- |
| Stopped, with no gateway | A pair and two edges | true | Both halves got new disks | 253,000 |
| Stopped | The same | true | The same | 309,000 |
| Stopped or killed | The same | false | The same | 598,000 |
| Killed or powered off | The same | true | Every node lost its power | 632,000 |
| Stopped or killed | Three edges and three steward machines | false | Nothing | 472,000 |
| Any of the three, in quick succession | A pair and two edges | true | Every node lost its power | 810,000 |

Nothing was lost, no answer was wrong, and no node exited by itself. Readers were told of a possible lost tail where both halves got new disks, and no confirmed event was in it.

## The find

[A huge hint hid beside one that fits](bugs/a-huge-hint-hid-beside-one-that-fits.md), and so still spoilt other callers' hints and retries. It is fixed, and no other tester has tried that fix.

A hint that fits by itself has the same effect if the request does not fit beside it. With 900 Mbps free and a hint at 800, seven of eight requests for 500 were rejected after their hint or at their first retry, against none before links could be swamped. That is the [stated cost](bugs/a-crowd-starved-other-edges-of-a-wide-link.md) of the rule, and it stays.

## What held

- **The gate.** Of 18,000 requests with a ttl of 1 s, while a pair was paused, stopped, killed and cut off, none passed without a booking. Half of them went from new gateways to edges of 0.9.0. A stall that left a tenth of the ttl was followed by an extension.
- **Stops together.** Both halves were stopped at the same moment eight times, with untrusted disks. Both always exited with 4.
- **Floods.** A quiet tenant kept every event when the edge got a new disk after each clean stop.
- **Clients.** A Python box that names its edge and starts at a stranger's address found its own. One with a single address that names nothing follows the address, as the changelog says.
- **Kamailio.** A call whose first request after a restart got 488, beside a stray one that got 481, stayed booked.
- **Standing aside.** A quiet tenant that never rests and a busy one were both served throughout. The busy one reached the same ceiling in every run, so this says nothing of the quarter.

## The tests and checkers that changed

One checker now allows more, and rightly. No test is weaker.

- `ExpectRelief` failed every renewal of a refused session while an excess lasted, which forbade every pardon. It now allows one only at feature version 9, without a group, and if that session and all that are not refused fit the bound. It also judges each such renewal, and not just the first. It reads the version at the story's end, which would matter only in a story that upgrades meanwhile. I only read this change.
- `TestWithAShortTTLAnUplinkLearnsALargeFilmThatComesSeldom` has longer films, and the same bound of no rejection. I took its fix out by going back to the rise in long use, and it failed with three rejections. So did the old form, with that mutant. Both pass with the fix.
- `TestACallThatIsNeverAnsweredTakesAQuarterOfABacklogsTime` follows the new budget, and bounds it on both sides with the same leeway.
- The gate's test of a claim and the test of a late stray request only move steps into helpers. The first's admit now has a time left, as a real one has.

## Leads

These come from reading alone.

- After a start, a former flooder's backlog fades only up to the time of the first event without a volume, and not up to the present. So a tenant whose flood ended long ago may count as a flooder again for some minutes.
- Kamailio still forgets a leg that has had only failures. An early answer might book such a call first, and a stray 481 then release it.
- At feature version 8 a Go client may know its edge only as one of two names. It then names none when it leaves its subscriber out.
