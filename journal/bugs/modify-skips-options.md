# A Modify passed over an option that fitted

**Found by** a model tester of the clients: `repeated-modify-never-improves.py` and `stranded-ignores-fallback.py`. Both came from fixes since the last release.
The tests are in `internal/core/edge/fallback_test.go`.

## A repeat never improved

The manual's "200 Mbps on main, or else 8 Mbps" stayed at 8 for ever once it had fallen back, even with main empty. To keep a repeat from drifting to terms that nobody offered,
the edge left the reservation alone whenever the last Modify was the same and some option was met.

An option drifts only if it leaves out a field that this very Modify has changed. The entry's mark now has three bits for those fields, and a repeat tries every option that gives them all.
Judging by the fields that the met option *gives* needs no bits, but would never raise "200 Mbps, or else 4 on this path". The test is `TestARepeatedModifyStillTriesItsBetterOptions`.
Its first version asked in the instant of the release that made room, and was turned away by the link's rationing, which I first took for a flaw in the mark.

**Cost.** The fingerprint was left with 13 bits, which [proved too few](a-modify-was-taken-for-another.md).
"200 Mbps, or else the wide path" still does not become 200 Mbps on the wide path when it is run again. A caller who wants that lists it.

## "Main, or else spare" stayed on the cut fibre

A stranded reservation's own path had come to mean "stay", which always fits, in any option. It now means that only if no later option names another route. Before such an option it asks for the path's present links.
A path with no protection has none but the cut ones, so that option goes behind the other routes; the release stayed on the cut fibre there too. The simulator's checker had been widened to the same mistake, and is narrowed again.
The test is `TestAStrandedReservationTakesAFallbackOffItsPath`.

**Cost.** If neither the protection path nor the other route has room, the Modify is rejected, as in the release, and the reservation stands.
