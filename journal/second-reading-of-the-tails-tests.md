# Three tests that failed once frames left before their answers

Each was changed by the author of that fix. Another model then read the changes.

**Admits within the dead minute after a lost disk.** The test demanded one from each edge. It had been loosened to excuse any link that was half fenced.
The first form was wrong: in its run the fence holds 837 of an uplink's 917 Mbps, and by the callers' own record no request of that minute fitted beside it and the live reservations. Any admit would have spent fenced quota.
Over the replay seeds 1 to 16 that edge is late in 3 on 0.7.0, and in 5 now.

Two tests replace it. One keeps the workload and seed, and excuses a late edge only by that sum, for every request, with no more fenced than the edge had held. The other triples the uplinks, and excuses nothing. Its edges admit after 5 and 10 s.

**Exactly the lost reservations are admitted again.** A connected edge no longer has a tail, so the story has to make one. The first way was one short cut from both backups, which also cut off quota, and left both copies alike.
671 calls then named a lost tail, where 1,438 had on 0.7.0. Each backup now misses the frames of up to 100 ms, as it used to, and 1,850 calls do. A tenth of the losses have no cut.

**An edge whose clocks stood still.** It watched one steward's account by its index. It now watches those of the reservation's path, and fails if none tells of a reclaim.

## A reading of these forms

A model that wrote none of them compared them with those of 0.7.0, and ran them. It accepts all three.

**The dead minute: looser on the first workload, and rightly so.** One edge admits after 74 s there, which the first form forbade. Each of its 527 requests of that minute is excused, the closest by 5.8 Mbps. No other edge crosses that uplink, so the 837 Mbps are its own.
The sum counts restored reservations beside the fence, as the edge must, so the test accepts that known issue. After the minute it demands an admit, but by no set time. Every other check is kept, and the tripled run holds both edges to the first bound.

**The lost reservations: as strict.** The test, its seeds and its floor of 500 calls are unchanged, and the story only gains a fault. It still catches all five planted bugs that rely on it.

**The clocks that stood still: as strict, and it can no longer pass without asking.** It still catches its planted bug.
