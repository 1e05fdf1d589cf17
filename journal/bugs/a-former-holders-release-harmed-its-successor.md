# A former holder's Release harmed its lost successor

**Found by** a model tester, as `old-sessions-release-ends-a-later-holder` and `replacement-denies-a-reservation-that-it-lost`.

**How it showed.** An id was used again in a tail, and its former holder repeated its Release after the break. The later session could not reserve again, and ended. If a replaced machine that ran on had changed it, it was told `not_found`.

**Cause.** Every Release leaves the whole id dead, to stop a late first Reserve. That tombstone was then taken to speak for every reservation of the id.

**Fix** (`store/lives.go`). While a tail can be regained, a Release that names a revision leaves a second tombstone, which says that the id is dead only for that reason. A regain then goes by its own reservation's lasting tombstone alone.
And a reservation that is dated in a tail is `not_found` only if the log has its own end.

Ignoring the id's tombstone in every regain would be simpler. But a Release with no revision that ends a restored former holder may be meant for the successor.

**Cost.** One more tombstone for a minute, for each such Release of a restored or an unknown id. Nothing was timed, and no format changed.

**Tests.** The three in `edge/successors_test.go` fail without it. One shows a third bug: after the former holder's Release, one with no revision was taken for a repeat, so the successor came back a minute later.
