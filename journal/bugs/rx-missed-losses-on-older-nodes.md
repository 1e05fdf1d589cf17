# Rx missed two kinds of loss on nodes of the previous release

**Found by** a model tester.

**How it showed.** With a new gateway before nodes of f3e7481d, a dead edge's expired call got no abort when its quota lapsed. Nor did a draining edge's call after `link-down`.

**Cause.** Those nodes lack `GetLosses`, and the gateway took only forfeits from their status.

**Fix.** It takes lapsed edges and links that are down from there too.

**Cost.** While an edge drains in mid-upgrade, each gateway fetches every link's status each 5 s. A tenant's token may not read the status, so such a gateway needs upgraded nodes.

**Test.** `TestThePreviousReleasesStatusShowsEachKindOfLoss`. Both cases were repeated on real nodes.
