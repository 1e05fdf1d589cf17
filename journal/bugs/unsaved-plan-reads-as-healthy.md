# A node that cannot save a plan goes on with the old one

Found by model testers on real processes: `full-disk-keeps-old-plan`, `stale-edge-books-removed-link` and `full-disk-leader-blocks-changes` in the `plans` cases.

## How it showed

On a full disk the edge's log goes on in the space that it has reserved, but the plan's log cannot grow. The edge admitted 2,000 Mbps on a path of 1,000, and booked a removed link out of the
pool of the link that had taken its number. As the Arbiter's leader it kept an old capacity and stopped every change. `/healthz` said 200, and `status` said "ok".

## The causes, and the fix

1. Only the edge's log could stall. Now a plan that has waited 2 s for the disk is a stall too (`edge/stall.go`), so the edge admits and extends nothing, hands its stewards over, and shows as
   not saving. Releases go on, since their log does. `apply` names the nodes that lack the change, and a command stops waiting for a leader whose disk has stalled.
2. A link's number was believed without its plan. Each line of a report now carries the link's count of reuses, and the steward grants nothing on a mismatch. A number is also
   given away only once every edge that held the link has said that it follows the plan in force. [Orders for links](../orders-name-their-basis.md) carry the name.

The check on each line looked sufficient, and the test showed that it was not. The allocator still knew what the edge had asked of the old link, and granted from that as soon as
the new one had capacity. It now forgets that when a number is reused.

## Options

| Option | Verdict |
| --- | --- |
| Follow a plan that is not saved | The edge's log would name links that the next start does not know. |
| Stall only the paths that the plan changes | It keeps more available, but is a second kind of stall for a node that is in trouble anyway. Not built. |
| Reserve space for plans | A plan has no useful bound, and a disk can fail in other ways. |
| Grant only to edges with the leader's plan | An edge whose peers are down hears of no plan, and would lose refills on all links at each change. |

## What it costs

An edge with a full disk stops admitting at the next change, even one that does not concern it. For the first 2 s it is like any edge that has yet to hear. A report's line is one byte longer,
and each edge renews once when it adopts a plan.

## Tests

`edge/old_plan_test.go`, and `TestARemovedLinkKeepsItsNumberUntilItsEdgesHaveLetGoOfIt` in `serve/operator`.
