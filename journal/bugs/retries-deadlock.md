# Callers that retry deadlock a link, or strand most of it

Found by model testers on real processes: `two-retries-deadlock` in the `record` cases, and `waiting-callers-deadlock`, `refused-request-strands-slack`, `recall-spin`
and `outage-spreads-to-healthy-link` in the `stewards` cases. The first four need no fault.

## How it showed

With 28 Mbps free, two requests for 25 were each told `QUOTA_ON_ITS_WAY` 360 times in a row. One caller that was rightly refused made its edge hold 8.2 Gbps of a 10 Gbps link that was 17% reserved.
A link at 99% cost 81 messages a request. And while one steward was down, its edges held all that was free of another steward's link.

## The causes

1. **The two sides disagreed.** The steward serves some needs, declines the rest, and recalls the slack behind those. The edge took all of its holds off its slack before it answered a recall.
   So it returned nothing, the steward saw the same spare slack, and recalled it again one round trip later.
2. **Each link gave its turns alone.** Two requests that cross the same two links could each get one and wait for the other. No tester's case shows this. It appeared once the first cause was gone.
3. **A refused request counted beside the others.** A hold for a request that was told `LINK_FULL` is a plea, which only asks whether there is room after all. The steward sees a sum and the smallest part,
   so one small hold beside a plea for 9 Gbps made all of the edge's slack stand.
4. **`CUT_OFF` fetched quota on the path's other links**, as if the retry could succeed.
5. **A boost outranked a need.** It is meant to lapse, but a caller that kept being refused kept it alive. One chaos seed in 10,000 showed this once the others were fixed.

## The fix

1. Advice says whether any need is `Declined`, and how much is `Served`. A recall takes the rest (`Estimator.kept`). This replaces the special rule for wants.
   If nothing is declined, the edge also keeps the holds that the steward has yet to hear of, and its answer tells of them. So at most one recall comes back empty.
2. An edge that has waited four times `retryAfter` for a retry that would fit becomes the link's senior, and edges with higher ids give way to it (`policy/needs.go`). All stewards see the same ids,
   so the lowest edge of any cycle gets all of its links.
3. A plea counts toward the need only if it is the smallest hold.
4. A link whose steward is silent counts as a full one for the other links of the path.
5. A boost is cut to what the needs leave.

## Options

| Option | Verdict |
| --- | --- |
| On a recall, give up all holds if slack covers none of them | The testers' one-line trial. It also takes the part of the edge that is being served whenever the steward polls, and leaves the slack of an edge that has one small hold. Not built. |
| Apply `Served` at every review, and not only on a recall | A hold that is newer than the advice would lose its slack to the band. Not built. |
| Agreement alone, with no senior | Built first. 14 of 20 seeds of the rig's random callers, and 10 of 300 chaos seeds, still deadlocked across links. |
| Oldest request first | Fairer, but a steward hears of sums and not of requests, and an edge's oldest request differs from link to link. The order has to be one of edges. |
| Lowest id first, always | No timer, but the same edges would win every contest on a tight link. With the timer, ids decide only what has already stalled. |
| Back off after a recall that moved nothing | Not needed once the sides agree: `recall-spin` costs 3.2 messages a request, on a link at 99% whose callers retry. |

## Tests

`rig.ServeRetries` is the property: while some caller's request fits within 95%, one is admitted within a limit. Every chaos seed ends with it, and 16 of 100 seeds failed it before the fix.
`internal/lab/sim/rig/retries_test.go` has one story for each of the causes 1, 2 and 4, and random callers. `needs_test.go` in `internal/core/policy` shows 3 and 5.

## What it costs

A request that loses such a contest waits for the winner, and a deadlock across links lasts four times `retryAfter` and up to a quarter of a second more. [The scenarios](../policy-fixes-measured.md) have the false rejects.
