# Sessions lapse in doubt on an edge's own link under 45% full

Found by model testers on real processes: `second-power-loss`, `lost-trusted-disk` and `power-loss-with-class-limit` in the `record` cases, and `renewals-not-first-after-reroute` in the `plans` cases.

A start in doubt fences the edge's quota, and each renewal is charged afresh. So all sessions renew only if the fences, that quota and their own use fit the link together. [Lean slack](../surviving-doubt.md) was meant to see to that up to a fill of 45%.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A second power loss at 20% dropped 111 of 200 | The lean bound went by the capacity, and ignored the first fence. | It goes by what the fences leave (`policy/sole.go`). |
| A lost trusted disk at 40% dropped 213 of 400 | Only an untrusted disk was kept lean. | Every sole sharer is, up to 48%. Above that a trusted one holds three quarters of what is free, as before. |
| After one large request, all 200 lapsed at 20% | Twice the peak overrode the bound. | Up to 48% one request does not. It is fetched when it comes. |
| After `link-down` or a reroute, newcomers took the room of all 40 | Room was kept on the links where the sessions lay, and a renewal follows its path. | It is also kept on the links that their path has moved to (`restoredSums.follow`). |

The first try at the trusted disk failed when the link had been fuller. Many releases just after one piece of advice brought the edge back to the wide band's middle, where it stayed silent.
So the band's top now lies where use would be back at 45%, and the steward tells a sole sharer that holds more than its band.

`internal/lab/sim/rig/renewals_test.go` has a story for each.

## A fault that this fix made

A model tester of the change (`lean-edge-refuses-forever`) asked once a second for 25 Mbps on a link of 100 that was 40% full. None of 25 was admitted, where the release admitted 24. The fetched slack was handed back after 200 ms, so every try was a first try.
Here the 45% promise and the fifth promise cannot both hold: 40 in use and 25 in hand fence 65, which leaves no room to renew 40. The fifth promise comes first. Once two requests near the peak have come, the edge holds one, until the peak ages after ten minutes.
`TestASoleSharerAdmitsLargeRequestsThatKeepComing` shows it. Renewal at 45% is therefore certain only where recurring requests are under 7% of the link.

## What it costs

Under 48%, a trusted sole sharer has 52% of the link as quota, where it had 75% to 87%. That is less to admit from while it is cut off. A request for more than its slack, which is at least 7% of the link, is told once that quota is on its way.

## What has no fix

Take two histories. In one, the edge loses power. In the other, its disk is cloned and the original runs on, cut off: its sessions end there, and it admits as much again for others.
The new process and the steward see the same in both, and in the second the fence is really in use. So a renewal can never be charged to a fence, on a link or on a class's limit, and a fence is never less than what was in use.

- **A class above half of its limit** cannot renew in full, whatever the link's fill. At exactly half, which is the testers' case of 40% under a limit of 80%, it could only if the edge held no slack at all, and so refused every request at its first try.
  The lean bound applies to each limit as to a link, so the true bound is 45% of the limit.
- **A second loss while the first fence stands** needs room for the use three times, so none can do it above a third of the link. The bound is 45% of what the first fence leaves, which is a little over 20%.
  Less slack before the first loss would raise that: a tenth of the link would give 26%. It would cost every such edge four fifths of what it can admit while cut off on an empty link, and was not built.

`TestKnownIssueSessionsLapseAtHalfOfTheirClassLimit` and `TestKnownIssueSessionsLapseAfterASecondPowerLossOnAFullerLink` show both, and are expected to fail. `fence end --keep-restored` within a ttl saves the sessions.
