# A read error at a start discarded the log

**Found by** a model tester.

**How it showed.** A drive failed one block of a spare segment for a second. The edge lost 300 admits and undid 300 releases. When it failed to list the folder of volumes, new volumes were written over 40,000 admits.

**Cause.** Three reads with no pause made a log damaged. A listing that failed counted as empty.

**Fix.** Neither is damage now. The start tries for 3 s, and then ends with the folder as it was. That holds for the edge's log, the plan, the replicas and the hosting log.

Giving up after a longer time would need no operator, but no time tells a bad cable from a bad block, and the unread block may have the only record of an admit.

**Cost.** A block that never reads keeps the node down until somebody replaces the disk. It used to break and restore by itself.

**Test.** `TestALogThatFailsToReadIsKept` and `TestVolumesThatCannotBeListedDoNotPassForNone`.
