# `status` advised attesting an old copy

**Found by** a model that diagnosed a chaos seed ([moves while shrinking](../moves-while-shrinking.md)). It is part of KA9 in the model testers' list of known limits.

**How it showed.** One member of a pair was started from an old copy of its folder. The steward had no leader, and the only remedy that `status` named was `attest`, which would have been false.

**Cause.** No node can tell an old copy from a planned move, and the advice covered only the move.

**Fix.** Where every member answers and some wait, the advice goes on to say what to do if they are old copies: start the originals, or refound if those are lost.
Our first wording had the originals powered off in any case. A model tester followed it with intact ones, and lost 6 of 6 admits (`advice-powers-off-the-good-originals.py`).
On real processes, following it gave the steward a leader, and the 600 Mbps that the copy had forgotten stayed fenced.

**Test.** `TestStatusSaysWhatToDoIfAWaitingMemberIsAnOldCopy` fails without it.

**Cost.** The advice is longer, and names `refound` after a mere reboot too, under its condition.

## With a member gone

**Found by** a model tester. With one of three steward machines gone and the other two put back undeclared, `status` offered only powering up the third, or a false `attest`. With the third running, it named `refound`.

**Cause.** The advice left old copies out while a member was dark, since that one may be only cut off.

**Fix.** Powering it up still comes first. The warning follows, and then `refound`, on the further condition that the dark members are gone for good. On real processes that refounding gave the steward a leader, and the forgotten quota stayed held.
The same test now asks for that order and that condition, where it asked that `refound` be left out.
