# `status` gave no command for a sound edge's fence

**Found by** a model tester, on real processes.

**How it showed.** An edge was cut off from its backups during a refounding, and so [kept its fence](a-replaced-machine-lifted-a-refoundings-fence.md). Its links granted nothing, and `status` referred to a command that it did not give. `status EDGE` said that ids might have been lost.

**Cause.** The advice knew a refounding's fence only by the edge's doubt, which such an edge no longer has.

**Fix.** It also goes by the fences that the edge lists, and says why they stand.

**Test.** `TestAnEdgeThatHasLostNothingIsToldHowToEndARefoundingsFence`.
