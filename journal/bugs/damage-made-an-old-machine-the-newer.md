# A damaged disk made an old machine the newer one

A model tester booted a machine that had been replaced for its failing disk, with a damaged hosting log or journal. Its successor exited with 3. For a single edge 0.9.0 does the same. For a standby it was new.

**Cause.** The damaged log counted as empty, so the disk was dated from that start. A start with no readable log did not ask for a twin either.

**Fix.** A disk whose age is lost counts as older than any but the one that `init` made, and a start with a damaged log asks like any other. A damaged `stamp.json` still passes for a copy.

**Cost.** A start from a damaged log waits half a second longer. A successor whose own age is lost gives way to a predecessor that still runs, unless that is on the disk that `init` made.

**Test.** `TestAnOldMachineWithADamagedDiskStaysOut`.
