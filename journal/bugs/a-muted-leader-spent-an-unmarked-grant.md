# A resumed leader spent a grant that it had not marked

Chaos seed 785000551 failed as `lost`, and a model tester traced it. A pair's leader crashed twice within 80 ms. Its third process answered the repeat of a live id with `CATCHING_UP`, and showed every reservation on one link as unconfirmed, until that link's steward had spoken. Nothing was lost or overbooked. We did not try it on real processes.

**Cause.** A resumed leader says nothing to its stewards until its standby has answered, and so did not flush its accounts. But the flush also writes the boot mark. The second process heard a grant, spent it and logged the admits. The third found 33,991 kbps in use, and a marked quota of 30,412.

**Fix.** A leader that must be silent still marks its accounts.

**Test.** `TestALeaderThatAwaitsItsStandbyMarksTheGrantsThatItSpends`. Its first version passed without the fix, because a process that knows of no need hands a late grant straight back. The request must be waiting when the grant comes.
