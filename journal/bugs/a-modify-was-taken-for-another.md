# A Modify was taken for a repeat of another

**Found by** a model tester, on real processes.

**How it showed.** "Join this channel, or else stay" left the viewer in its old group on an empty link, for 3 channels of 60,000.

**Cause.** An entry knew its last Modify by 13 bits. Another with the same bits lost the options that a repeat must pass over. At an earlier revision it could also be told that somebody else's terms were its own fallback.

**Fix.** The mark has 61 bits, about as many as that of a Reserve. Its low bits are the old mark, so one that an earlier release stored still knows its repeat.
To spare a Modify at the present revision would need no bits, but the Go client reads the revision afresh for each call, so its repeats would drift.

**Cost.** A reservation takes 8 more bytes of memory, and a marked one 7 more in the log. Marks stay short until `finish-upgrade`. Nothing was timed.

**Test.** `TestAModifyIsNotTakenForARepeatOfAnother`.
