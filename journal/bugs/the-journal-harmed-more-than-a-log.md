# The journal harmed more than a log did

**Found by** a model tester, who read [the journal's](../one-journal.md) code for each fault that used to cost one log, and then wrote a test for each suspicion. The author's sweeps could not have found these: they have one log, or no such fault.

## A copy's dropped sync took a steward's log

A commit names the logs that the one before it wrote to, by a hash of their names into 61 bits. A commit that has only copies takes one sync, on any disk. If that was dropped, a start set aside every log with the same bit.
So a dropped sync of the copy of node 19 cost the log of steward 1, and one of node 20 could cost the plan. A trusted disk is promised that one dropped sync loses nothing.

The edge, the plan and the hosting log now have a bit each, the replicas share 16, and the copies the rest. The test is `TestADroppedSyncOfACopyDamagesNoLogOfTheNodesOwn`.

## An old journal was believed

Nothing bound the journal to the logs' files, and a plain `cp` over it looks to the stamp like a write. With an older journal, or another node's, a start went on without the last seconds of every log, and said nothing.
It also wrote the wrong bytes over sound frames, and put the receipts back, which would have shown the loss.

A folder's commits are now numbered from a random start, and each checkpoint first notes the last number but one in the file `paid`. A journal that is behind that number or far from it is not replayed, and counts as damage to every log.
It is the last but one, since the last may have been dropped. That costs one sync for each checkpoint. The test is `TestAJournalThatIsNotTheFoldersLatestIsNeverBelieved`.

## One bad block under a flood stopped the node

A checkpoint commits again what a file does not take. But it gave up on all of a file's debt at the first error. During a refill that debt is half of a lane, and the other half cannot hold it. So the journal stayed full, every log stopped, and so did every start. Before, that copy went on in another segment.

A checkpoint now pays each 256 KiB of a file by itself, and keeps only those that fail. The test is `TestABadBlockUnderAFloodStopsNoOtherLog`.

## A bad block at the end of the free room stopped the node

A try that fails is made again in the next blocks, or in the same ones if there is no room beyond. It then failed for good, and with an error that asked for no room. Only a commit can say that a checkpoint has freed some, so none was ever freed.

Such a commit now makes room, as one that does not fit does. The tests had made each block unreadable, but none unwritable. `TestABlockOfTheJournalThatTakesNoWritesCostsNothing` does, and failed at one block of 63.

A sweep with such blocks then found the same at a start, in 2 of 11,000 seeds. Debts that were committed again left one block for the commit that frees room, and that was the bad one. They now leave three. The test is `TestABadLastBlockOfAFullJournalStopsNoStart`.

## What is left

- A journal from after the last checkpoint began still passes. It differs from the right one only in lacking the last commits, as if the drive had dropped them.
- A file that takes none of such a debt still stops the node, though nothing is lost. The debt would need a new file, and the likeliest cause, a full disk that copies on write, has no room for one.
- A start that cannot sync the last commit again goes on, since one bad block must not stop it. If that commit's own sync had failed too, a power cut can leave a receipt without its frames, or a later commit without that one. Both read as damage. That was the one failure in about 42,000 further seeds, with one in 4, 8 or 30 writes failing.
  To commit it anew elsewhere is worse: a torn new try would then hide a whole one that was acknowledged.
