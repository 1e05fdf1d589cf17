# Two misses of the audit

Each had been seen once, and neither's record was kept. So their trials ran again, on 32 cores with a load of 70 to 190.

## A trusted pair took over 2 s to serve after a power loss

The first run of `trusted-sites` had it again, at 4.05 s. The guess was that a half which had just come back from a clean stop waited for the other.
The logs said otherwise: neither process existed for the first 3 s, and both began in the same millisecond, just after a third node had exited.

That node was stopping cleanly. It kept a copy of the pair's log, so it waited for the pair. `headroom up` made one fault at a time and counted the wait as part of the stop, so the pair's restart waited for the node.

`up` now waits for a clean stop outside its lock. In two more runs, the slowest of 30 such power losses cost 0.98 s. `TestASlowStopHoldsUpNoOtherFault` fails on the old code.
A real fleet has no such lock.

## 181 false rejects after a slow region was mended

[That run](audit-of-the-front-door.md#what-is-not-known) was `medley` with seed 3. Six more, on its build and on later ones, had at most 2 each.
But two had a wrong `OVER_LIMIT` in the slow region, about 3 s after the repair. In the one that was traced, the edge still counted reservations that had expired up to 200 ms before.

An edge frees capacity only once the expiry has surely passed, and how sure it is goes by its vaguest recent reply. It pings one peer a second in turn.
So a single reply that took 300 ms raised the delay from 60 to 210 ms until that peer's next turn, at both ends of the slow line. With the audit's ttls of a few seconds, that is about 4% of a full link.

| Option | Outcome |
| --- | --- |
| Leave slow replies out of the bound | Not built. The bound would hold within the fault model, but distant peers are the guard against a region's wrong time server. |
| Ping every second a peer whose last round trip was over 100 ms | Chosen. The bound is unchanged, and is back to normal a second after the repair. |

A build whose delay was held at 250 ms had 38 false rejects, most of them `QUOTA_ON_ITS_WAY` on the tight link. The kind and the seconds match the original, but the number does not, so something else may have added to it.
