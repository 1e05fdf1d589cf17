# An empty loan was served in place of a whole copy

**Found by** a model tester of the core, with `empty-loan-hides-copy.py`. It came with 6db2d2c, and no release has it.

**How it showed.** A restore met a damaged copy, and the backup was refilled. Within 10 s the edge was stopped and replaced again, with its other backup away.
None of 1,000 reservations came back, and the sound copy was written over.

**Cause.** Damage left a loan that ended at the zero mark. A new fetch names that mark too, so it passed for one under way. The edge then cleared the backup although its receipts named a later end.

**Fix.** It took two changes that were made for other bugs. The edge no longer clears such a backup (copy-grows-during-fetch.md). With that alone the copy was safe,
but the script still got 0 of 1,000, since each new fetch kept the empty loan alive. Since copies are lent a window at a time, a loan takes its end from the copy, and erasing the copy ends it.

**Test.** `TestABackupThatFoundDamageLendsItsNextCopy`, which is `stuck` with only the first change.
