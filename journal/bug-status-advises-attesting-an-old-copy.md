# `status` advised attesting an old copy

**Found by** a model that diagnosed a chaos seed ([moves while shrinking](moves-while-shrinking.md)). It is part of KA9 in ../shared/known-limits.md.

**How it showed.** One member of a pair was started from an old copy of its folder. The steward had no leader, and the only remedy that `status` named was `attest`, which would have been false.

**Cause.** No node can tell an old copy from a planned move, and the advice covered only the move.

**Fix.** Where every member answers and some wait, the advice goes on to say what to do if they are old copies: start the originals, or refound if those are lost.
Our first wording had the originals powered off in any case. A model tester followed it with intact ones, and lost 6 of 6 admits (`advice-powers-off-the-good-originals.py`).
It says nothing of that while a member is dark, since that one may be only cut off. On real processes, following it gave the steward a leader, and the 600 Mbps that the copy had forgotten stayed fenced.

**Test.** `TestStatusSaysWhatToDoIfAWaitingMemberIsAnOldCopy` fails without it.

**Cost.** The advice is longer, and names `refound` after a mere reboot too, under its condition.
