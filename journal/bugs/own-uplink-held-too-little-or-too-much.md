# An own uplink held too little, or too much

**Found by** model testers, on real processes of f3e7481d. The finds pull in opposite directions.

| How it showed | Cause |
| --- | --- |
| At 44% of 1 Gbps, one in every clump of four requests of 25 Mbps was rejected, for ever. | A sole sharer's band went by the capacity and the largest single request. |
| With the steward 40 ms away and an untrusted disk, 0.6% of Poisson requests were rejected, from 50% reserved. | The same: it knew neither the request rate nor the refill time. |
| At 35%, a break ended all 35 sessions, 20 s after a feed of 40% had twice come and gone. | The edge held a recurring request for ten minutes, whatever a fence would then leave. |

**Fix.** The edge measures its largest *draw*: the net rise of demand within two to four refills, rejected first tries included. That one figure covers large requests, clumps and distance.
Only demand that comes back counts, or a bulk load to 44% would pass for a clump. The steward keeps the band above the draw, for five to ten minutes.

Up to 48% full, the slack also stays under the capacity less twice the use, so that the sessions fit beside a fence. The edge speaks up as its use grows, and the band then shrinks.

**What has no fix.** If twice the use and the draw together exceed the link, no quota serves both. At 35% with a feed of 40%, the edge needs 75% to admit the feed by itself.
A break must fence all that it could have admitted, which leaves 25% for sessions that take 35%. Promise 5 wins while such demand is steady, which means that it ended within the last 8 to 16 s.
After that the room to renew wins, and the next feed is rejected once. An edge that is cut off also cannot hand back what it holds for a draw as its use grows.

**Options**, argued and not built. The boost of shared links comes a refill after a clump's first request, which is too late for a batch. Never passing the room to renew would reject steady clumps of 15% at 44% for ever.

**Cost.** `Signal.Draws` is new in feature version 7, so clumps are learnt only after `finish-upgrade`. Past 48%, an untrusted disk's fence is larger by up to one and a half draws.
The [six scenarios](../false-rejects-in-0.8.0.md) did not change.

**Afterwards** the three cases had 0 rejects in 236, 0 in 3,472, and no lapsed session.

**Tests.** `TestASoleSharerLearnsItsClumps`, `TestASoleSharersSlackLastsForADistantStewardsRefill` and `TestASoleSharerLeavesRoomToRenewOnceAFeedHasStopped` fail without the fix.
`TestKnownIssueASteadyFeedTakesTheRoomToRenew` shows the rest.

## A second reading

A second model reader accepts the argument for a steady feed whose requests do not wait. It does not cover two cases.

- A feed with a `wait` could fetch its quota each time. The edge does not tell it from one without.
- A peak that came only once passed for steady demand. That is [fixed](a-single-peak-passed-for-steady-demand.md).

Sessions at 30% and 44% did renew after a mass release and refill, churn, changes of rate and a single feed.
