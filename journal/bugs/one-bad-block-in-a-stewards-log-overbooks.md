# One bad block in a steward's log overbooks

**Found by** a model tester, on real processes of 9f70c727.

**How it showed.** One member of three had zeros in the last written block of its replica's log. It reported no damage, and elected a leader with a member that lagged. 1.2 Gbps were admitted on 1 Gbps, in 6 runs of 6.

**Cause.** Only an edge's log was written twice and had a receipt. A replica's seal lay in the same block as the frames that it vouched for, so the loss passed for a torn end.

**Fix.** The store writes every frame of the replicas', the plan's and the bars' logs twice, and reports it after [its receipt](../two-syncs-again.md). A lost last block is mended from its slot, and any other loss shows as damage.
A start gives a log of an earlier release a slot at once, or a receipt if its segment has no room for one. What such a log lost before that start cannot be known.

**Options.**

- Only on trusted disks: trust can come with any plan, and would then cover frames that were written once. One rule for all disks needs no such step.
- Segments of 256 KiB, as an edge has: the plan's and the bars' logs would take all of the MiB that a small disk leaves them. They keep 64 KiB.
- Copies on backups, or their seals: not done. By reading, a copy that is found damaged keeps its sound part, just as one with a torn end does, and no vote or grant rests on it. A backup may lose its whole disk.

**Cost.** A commit takes two syncs, or three if its frame does not fit a slot. In `experiments/tip` on a busy machine, the median write went from 0.64 to 1.35 ms. A member's disk counts as stalled from half a second a flush. The format is the same.

**Tests.** `TestNoBadBlockLetsABindingLogPassForWhole` and `TestAStartGuardsABindingLogThatWasWrittenOnce` ruin each block in turn, and failed before. `TestBindingLogsFitTheRoomThatIsLeftToThem` guards small disks.
The case `one-bad-block-in-a-stewards-log-overbooks` holds, also after a clean stop and with edges as members.

**A second reader** saw the test of small disks fail with large segments. On real processes, edges with filled disks and plans of up to 1,500 links came from 0.7.0, took changes and went back.
The second sync halves the slowest disk that a steward can bear. With one member of three dead, a change took 8 s against 0.7.0's 4 s at 0.25 s a flush, and 21 s against 11 s at 0.6 s.
At 1.1 s quota was still granted, but no command's change was committed in four runs: the commit that confirms the lead seems to outlast its wait. With one sync, two runs of three got one through.

Slots leave a small segment less room. In memory, on a disk with no free byte at the upgrade, 2 of 133 plan sizes up to 400 KiB could no longer be saved. None failed once the log had been written twice before the disk filled.
That stays open, as `TestKnownIssueAPlanCanOutgrowItsLogOnADiskThatIsFullAtTheUpgrade`: it stalls a node and loses nothing.
