# A replaced half never exited, and stalled its pair

A model tester replaced a standby whose network was down, and then mended that network. The pair parted and joined every 1.5 s for good.

**Cause.** A half exited only when its twin took a run number, which a standby never does. The leader's frames went to whichever machine had spoken last. Home also gave the old machine a number, since it listed its name, and that deposed the leader.

**Fix.** The other half [tells the older disk of the newer](../a-name-is-not-a-machine.md#ending-the-old-machine), and that exits with 3. From feature version 9, a half tells home where its log ends, and gets no number if that lacks what home has heard of. Callers may wait once for up to 0.3 s.

**Tests.** `TestAReplacedHalfExitsAndLeavesItsPairAlone`, `TestAReplacedStandbyDoesNotDeposeTheLeader` and `TestAHalfThatIsReplacedWhileItServesMakesWayWithoutABreak`. On real processes, none of 977 calls then took over 250 ms.
