# Steady requests were rejected on an edge's own uplink

**Found by** a model tester, on real processes of 0.9.0. The [search over steady workloads](../ordinary-requests-first.md) found the last three rows.

| How it showed | Cause |
| --- | --- |
| Of two streams of 15% that came and went, the second was rejected every time. | The edge kept one span of levels for each size, so the first stream's rise replaced the second's. |
| With `short_ttl`, every film of 25% of an empty uplink was rejected. | The margin of a long allowance had room for at most 20% of the link. |
| Up to a tenth of random requests were rejected on a small uplink that was about half full. | The edge held only what had been drawn at the same level before. Random demand keeps reaching new levels. |
| With classes, an uplink behaved as if none of the earlier fixes had been made. | A limit's share never learnt its number of sharers. So it measured no draws, and had the margin of a shared link. |
| A request that had room and slack was rejected just after one that had no room. | The slack was guarded for the retry of a request that had been told that the link was full. |

**Fix.** A link's only sharer notes which sizes of request keep coming back. It holds the largest, one more if they overlap, and what chance brings within a refill. Its quota and its long allowance both go by that figure, on the link and on each limit.
An allowance that lacks it is raised at once, and not with the steward's next batch. The spans of one size are joined.

**Cost.** On an uplink that has room for only a few requests, this slack can take the room that sessions need to renew after a break. That lasts until 16 s after the last such request, or for five of their usual gaps.
On an own link, an edge that has had any request is ready for two long ones of that size, up to 20% of the link. All of that stays frozen if it goes dark.

**A second model tester** found two faults in the first fix. Four viewers who changed channel on 250 Mbps were dealt slack for more than two others, and one could not renew after a power loss. The slack is now for at most one more than have ever stood together.
And a film that came every 22 s was still rejected for ever, since the margin forgot long requests after 20 s. It now remembers them for five minutes.

**Tests.** `TestAnOwnUplinkAdmitsBothOfTwoViewersWhoComeAndGo` and `TestWithAShortTTLAnEmptyUplinkAdmitsEveryLargeFilm` were the known issue's tests. The search has the other rows, in the seeds 24 and 77.
`TestFourViewersWhoChangeChannelRenewAfterAPowerLossOnTheirUplink` and `TestWithAShortTTLAnUplinkLearnsALargeFilmThatComesSeldom` have the second tester's finds.
