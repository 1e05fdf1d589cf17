# An older state file left undone events standing

**Found by** a model tester, on real processes.

**How it showed.** An export delivered five admits that no backup had, and their edge lost its disk. The state file was put back to a copy of the run before. The target got no [notice](a-target-kept-undone-events.md).

**Cause.** The copy said that the target had nothing more. Only an edge could say otherwise, and the one that had heard from the later run had lost its disk.
By reading, a run whose last sync failed also went on saying so while it sent events again.

**Fix.** Each run makes `FILE.run` anew, and notes its inode and birth time. A state is believed only beside that very file, so not if it was copied, put back or lost. Going back over events ends the belief too.

**Cost.** One more file, and one synced write at each start.

**What remains.** A state file at a new path looks like a first export. A disk that went back to a snapshot looks untouched, unless an edge remembers the later run.
A notice for every tail cures both, and was built and undone. Three reboots of an idle edge on an untrusted disk then gave three notices for no event, against none. Receivers written for 0.7.0 can fail at each.

**Tests.** `TestATailIsTakenBackIfTheStateWasPutBackOrLost`, `TestAStateThatHasGoneBackDoesNotKnowWhatTheTargetHas`, and `TestKnownIssueAnExportWithANewStateFileTakesBackNoEarlierTail` for what remains.

**A second reading.** Another model tester ran three exports to NATS for 70 s each. State files were put back and removed, streams torn and made anew, and an edge lost its disk again and again. After 28 notices, what stood in each stream was just what the edges had, in order.
The reason for what remains holds only for receivers of 0.7.0: a needless notice names no event that stands.
