# Events that said less than had happened

**Found by** model testers: `moved-event-hides-change` in the `record` cases, and `listing-stays-stranded` in the `admission` cases.

## A move that changed the terms

An Extend or a raise takes a reservation to its path's current links if the mover has not done so yet. That had one event, `KIND_MOVED`, which promises that only `links` changed: 120 of 120 such events had another rate or expiry.
The same kind kept a raise from the policy, as if it were a move.

It now has two events in one frame, the move on the old terms and then the change. `KIND_CHANGED` alone would have been true, but a controller that reroutes on `KIND_MOVED` would miss the move.

## A listing that stayed stranded

A reservation reads as stranded at once, and is recorded so after a second. If the link came back sooner, a reader that had listed meanwhile got no event, and its copy said stranded for good.

| Option | Why not |
| --- | --- |
| List the recorded state | A listing would show a reservation as sound on a link that is down. The simulator's checker forbids that, rightly. |
| Record it when it is listed | A dashboard that lists during the 100 ms of a move would cause `KIND_STRANDED`, on which callers tear sessions down. |
| **The route remembers that it was listed so** (chosen) | When it is sound again, each of its reservations gets a `KIND_CHANGED`. Some of those repeat what a reader knows. |

At first the mark was not logged, so [a crash could lose those events](listing-stranded-after-a-crash.md).

**Tests.** `TestAChangeThatAlsoMovesHasAnEventForEach` and `TestEventsTakeBackWhatAListingShowedAsStranded`, in `internal/core/edge/answers_test.go`.
