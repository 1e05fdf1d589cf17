# Drifting peer makes right edges suspect

**Found by** a model tester, on real processes of f3e7481d.

- **Takes:** one wall clock that is 0.2 to 0.4 s fast and still gains, and latency. Every node runs, and three other peers agree with each edge. It has the root of `fast-clock-makes-the-right-edge-suspect`, which takes an edge with no other running peer.
- **Seen:** with a round trip of 40 ms, about 50 of 9,900 renewals at two edges, in spells of one round trip. The random record showed it too, after one step to +0.3 s.
- **Runs:** 3 of 3, one with a gain of only 500 ppm. The control had none in 9,936 (one run).
- **Cause:** `Clock.Answer` (clock/ping.go) offers the fast wall clock as a trusted time. `Hear` (clock/agree.go) then calls `forgetSupport`, so `with == 0 && overtaken()` withdraws trust until the others answer again. That recurs each time the peer has gained 5 ms.

**Fix.** A reply gives the peer's own time beside its wall clock. The asker takes a wall clock that leads by over 100 ms only if its own agrees (`Clock.Stated`). No format changes. Until it is upgraded, a node of 0.7.0 that is suspended together with newer ones may stay up to 400 ms behind.

**Test.** `TestAFastClockDoesNotMakeItsOnlyPeerSuspect`, and the case `drifting-peer-makes-right-edges-suspect`.
