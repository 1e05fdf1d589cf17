# An old disk passed for trusted although a member knew better

Found by a model that went through the known issues, in [the refused work](../the-refused-work.md).

A replica learnt that `trust_disk` had been withdrawn only if the whole plan arrived before its probe ended. So a snapshot from before could make a bare majority with a member that had the withdrawal.

**Fix.** Each answer to a probe says so itself. What is left needs a majority that all lack the withdrawal, and no node in reach that has it. They then hold and hear just what they would after a blackout.

**Cost.** One field, from feature version 7.

**Test.** `TestAMemberTellsAnOldDiskThatItsTrustWasWithdrawn`.
