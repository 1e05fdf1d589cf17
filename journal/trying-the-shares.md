# Trying the shares

A model tester spent 40 minutes on [the rule that ordinary requests come first](ordinary-requests-first.md), while its author was still at work.
"Before" is 205f613a. Each find was shown on real processes, and went away with its trigger left out.

## Finds

| What showed | Before | With the change | Now |
| --- | --- | --- | --- |
| 8 edges share 2 Gbps at 40%, and lose power. Sessions that cannot renew: | 0 of 32 | 10 or 11 | **Open.** It is [the price of the rule](bugs/lean-slack-cost-everyday-rejections.md). |
| Four viewers change channel on an own uplink at 40%, which loses power. | 0 of 4 | 1 | Fixed by the author. |
| One caller hints at more than the uplink has. Other callers' hints and retries that fail: | 0 of 8 | 8 | [Fixed](bugs/a-crowd-starved-other-edges-of-a-wide-link.md), by the author for trusted disks and by the tester for the default. |
| With `short_ttl`, a film of 25% of an empty uplink comes every 22 s. First tries that are rejected: | 11 of 11 | 11 | The first 7, after the author's fix. |
| A shared link's only session lapses after so many power cuts: | 5 | 5 | Fixed by the author. |
| Six power cuts leave so much of an idle shared link: | 0% | 0% | **Open.** A fix left 25%, but [failed two tests](bugs/lean-slack-cost-everyday-rejections.md). |
| Two viewers begin together at a quiet edge, beside busy ones, at 90% full. Rejected: | 70 of 152 | 73 of 150 | **Open.** Beside a crowd it was 135 of 140, and is 67 of 136. |

The first row needs no traffic, since idle sessions lapse as well. At 30% full, 1 of 24 did. Neither build rejected any of that workload's 94 first tries, which is too few to show what the slack buys.
Four of the seven rows are cases of known issues that the change had dropped. Each had been mended for its own script's sizes or timing.

## What held

- **In the simulator,** with a copy of the search and 20 to 24 seeds for each kind, the change was level or better: 30 to 60 edges, paths of four links, groups, false hints, expiries in place of releases, slow demand over ten minutes, a steward 150 ms away, overloaded limits, and first tries on thin links. Retries there failed 44 times in 298 beside early hints, which led to the third find. That was 5 before, and is 3 now.
- Large requests of up to 70% of what is free were served as often as before, with a retry, a wait or a hint.
- **On real processes,** clumps of five on a half-empty link with untrusted disks went from 139 rejects in 185 to none. Clumps of 8 and of 20 were admitted beside another edge's fence.
- Ten older cases about slack, fences and retries still held.
- With every other node on 0.9.0, four of the cases that led to the change ran without a fault. The crowds cost 0 to 6 rejects in about 130. An own uplink needs its edge upgraded. No format changed, so going back and `finish-upgrade` were not run.

A wrong guess was that boosts would starve other edges, since the rule does not bound them. Waves of up to 300 requests at one edge cost the others no more than before.

## The second reading

| What changed | Verdict |
| --- | --- |
| The search | It is honest: the only requests that it leaves out are retries, the crowd's own, which cross a thin link, and those whose link passes 95% within a millisecond. On fresh seeds it gave 52 a million (70000 to 70399), and 37 after the fixes (70160 to 70359). But its sum hides corners, which [the figures](../docs/figures.md#false-rejects-simulated) now give. It has no groups, options, tenants or pairs. |
| Seven tests of known issues that became ordinary ones | They keep their stories or their point, and assert the right behaviour. |
| `TestShortTTLCostsACalmEdgeNoMessagesAndNoFrames` sums four seeds, and had one | The old test was wrong. Before the change it failed on 3 of 12 seeds, and after it on 2, with a mean cost of 0.3% in both. The bound is still 1%, and the sum has half the noise, so it is as strict about a real cost. |
| `TestWithAShortTTLAnUplinkLearnsALargeFilmThatComesSeldom` | It passed without its fix. Its films now last until just before the next, and it fails without the fix. |
| `TestKeptRetriesLeaveAThinLinkItsSlack`, which did not change | It began to fail, at 94.95% against 95%, when the steward stopped granting crumbs. Crumbs are now granted again where slack is scarce, and it passes. **That shows no gain.** On 12 other seeds its least fill is 94.8% to 95.2%, with crumbs or without, so any change to the policy can trip it. |

## Leads

- With untrusted disks at 48%, clumps of five at a quiet edge beside 300 requests a second had 47 rejects in 150, and none with trusted disks. That is in the simulator only. On a busy machine, the load's own stalls taught the steward of clumps.
- Streams whose rate steps up or down on an uplink of 100 to 200 Mbps had up to 3% of their first tries rejected, as before. The sizes that end are not the sizes that are asked for.
- Tenants, pairs and an edge that is cut off were read, and not run.
