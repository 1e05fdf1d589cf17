# Four members of one region wait for the fifth

**Found by** a model tester, on real processes.

**How it showed.** Six edges were in one region and one in another, on untrusted disks. All were rebooted, and the lone one stayed off. The steward had no leader.

**Cause.** Members of one region that could satisfy each other's probes must also hear from outside it.

**Fix.** None. Take a snapshot of the large region after that clean stop. Start all, and let the lone edge get a link's quota. Then cut it off, and put the region back. The four have the same disks and hear the same silence as in the tester's case, and the lone edge admits on.
Whatever gives them a leader in one history grants that link twice in the other. With the wait for an only outside witness taken out, they had a leader in both, and in the second they overwrote a committed entry.

**Cost.** The wait stays. `attest` or `trust_disk` ends it, and the manual now lists it.

**Test.** `TestKnownIssueFourRebootedMembersOfOneRegionWaitForAnOutsider` and `TestFourMembersThatArePutBackTogetherDoNotOutvoteTheOnlyWitness` are the two histories.

**A second reading** found no gap in the argument. The four have the same disks and messages in both histories, and a cut-off edge keeps its quota, so no wait tells them apart.
