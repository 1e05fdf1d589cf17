# A slow stop forgot that it had the only copy of some events

**Found by** a model tester. A node with a nearly empty disk [panicked](a-flood-of-events-crashed-backups.md) during its stop, in the code that makes room on a full one. Release 0.9.0 has it too.

**How it showed.** An edge had older events for which its backups had no room. On a fast disk every stop exited with 4. On a disk that stalled for 0.8 s at a time it exited with 0, and a new disk then lacked 54,000 events.

**Cause.** `Store.Space` gave no space at all once `Close` had begun, and the node is stepped until the store has closed. If the shelf's tidying fell due in that time, it dropped its volumes from memory. The stop asks `OnlyCopy` after that.

**A wrong guess.** The tester first expected the files to be erased. Two runs did end with missing events, but their disks were too small to keep them. On larger disks no count of files showed it.

**Fix.** A closed store gives the space that it last knew.

**Cost.** None.

**Test.** `TestAStoreThatIsClosedStillTellsItsSpace` failed without the fix. With stalls of 0.6 s or more, the tester's script had exit status 0 within two stops in each of four runs, and now has 4 in twelve stops of twelve.
