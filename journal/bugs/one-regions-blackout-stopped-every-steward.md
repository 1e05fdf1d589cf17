# One region's blackout stopped every steward

**Found by** a model tester, on real processes.

**How it showed.** Three regions had 2, 1 and 1 edges. The first lost power, and 4 of 4 stewards had no leader.

**Cause.** A steward always took five members, or every host.

**Fix.** `Plan.SizeAmong` gives the most members, from three to five, that can be placed so that any region's loss leaves a majority. Founders, seats, repairs, stand-ins and `check` all use it. A running steward shrinks by itself.

**Cost.** With many, 1 and 1 hosts, a steward survives any region or any one node, where it survived any two nodes. A member that reboots on an untrusted disk needs both others.

**Test.** `TestNoRegionsBlackoutStopsAStewardHoweverUnevenTheyAre` and `TestEdgesStaySpreadAsRegionsBecomeUnevenAndMachinesAreAwaited`. `TestAStewardIsAsLargeAsCanOutliveAnyRegion` checks the size against every subset, since the simulator's checks now go by it.

**A second bug.** The case still failed in 3 of 4 runs: the status called one steward leaderless, and named its leader a second later. A search asked each member once, so it missed a lead that changed hands meanwhile.
It now tries the members that answered once more before it gives up, and 5 of 5 runs held. See `TestASearchFindsALeadThatChangedHandsWhileItRan`.
