# An urgent move starved beside lesser sessions

**Found by** a model tester, on real processes. No release has this: it came with [parking](stranded-reservations-hoarded-links.md).

**How it showed.** A first-class reservation was rerouted onto four links that sessions of a lesser class filled. It was still stranded after three of their ttls in 3 runs of 3, and after 18 in a random run. Sessions were ended for it all that time.
0.7.0 moved it after one ttl.

**Cause.** The links come free at different times. The move parked on one, and let go of the others. A steward keeps a link from lesser classes only while the claim does not fit, so newcomers filled those again, and their sessions had to give way afresh.

**Fix.** A move does not park on a share where room is being made for it and the steward asks for no more refusals. What has been refused is going to end, so the move holds its other shares until then. It moved after one ttl in 12 tries of 12.

Two options were weighed and not built. Keeping every link from lesser classes would refuse them on an empty one. Never parking while lesser classes could give way would hoard links beside bookings that never renew.

**Cost.** For what is left of the refused sessions' ttl, the move holds room on its other links, even from its own class. Nothing in format.
A link that came free before another's sessions were all refused can still be filled once more. In about 500 random reroutes and releases, every move that could fit did so within five ttls, and nearly all within two.

**Test.** `TestAStrandedReservationGetsAllTheLinksOnWhichSessionsGiveWayForIt` failed on every seed.

This also held links on which nobody had given way, so it [was narrowed](a-move-held-an-empty-link-behind-a-long-refusal.md).
