# Machines of one region replaced another's

**Found by** a model tester, on real processes. [An earlier fix](a-change-of-machines-weakened-a-steward.md) had missed it.

**How it showed.** Three machines in three regions were replaced by four in three regions. The third region's had yet to start, and every old one ran. The steward then had two of its three members in one region, whose blackout stopped it.

**Cause.** Any wanted nodes counted towards a steward's size, so a spare one of the first region took the place of the third region's working member.

**Fix.** While every voter works, and the steward can be spread both over its voters and over the wanted nodes, one that would crowd its region is neither invited nor counted. A removed member therefore stays until a successor runs that keeps the spread.

**Cost.** `retire` of a running member waits for such a successor, even if a spare node runs in a crowded region. Once any voter has been silent for 10 s, any node may fill in, as before. So a member that dies during a change can still leave the steward unspread. Nothing in format.

**Tests.** Four new cases of `TestAStewardIsNoWeakerWhileItsNewMachinesAreInstalledOneByOne`, and `TestMachinesThatStayInOneRegionDoNotReplaceAnothersBeforeItsSuccessorRuns`. Each failed on every seed.
