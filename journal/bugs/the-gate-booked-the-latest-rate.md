# The gate booked a viewer by its latest request

**Found by** a model tester, with nginx and the example's configuration.

**How it showed.** Twelve viewers of 8 Mbps each reloaded a lower rendition's playlist after each piece. nginx sent 96 Mbps over a link of 40, and the edge booked 24.

**Cause.** The gate changed the reservation at once to the latest request's rate and path, while the piece that it had just allowed was still being sent.

**Fix.** A rate falls only after half a ttl of lower requests, and then to the highest of those. Another path gets a reservation of its own, and the old one expires. The same run now sends 40 Mbps, and books 40.

Any gateway may get the next request, so the edge must hold the time.

| Option | Why not |
| --- | --- |
| The gateway's memory | A second gateway, or a restart, knows nothing of it. |
| Extend at every request, and go by the expiry | Every piece costs a write. An `Extend` leaves the revision, so it could cross a lowering. |
| One reservation for each rate | A viewer on a full link could not step down. |
| **A note in the reservation's group** | This was chosen. Writing or clearing it moves the revision, so requests that cross are put in order. The revision also dates it. |

**Cost.** Room comes free half a ttl later, and one request's interval. A step down takes three writes in place of one, and steady play takes no more. Listings and events show the note.
A change of path needs room for both for up to a ttl. A viewer whose extensions are rejected keeps its rate until the expiry.

**Tests.** `TestAViewerStaysBookedForThePieceThatItWasLastAllowed` and `TestARateFallsToTheHighestThatHalfATTLHasAskedFor`. `TestRequestsThatRaceAtTwoGatesShareOneReservation` had asserted the immediate fall.
