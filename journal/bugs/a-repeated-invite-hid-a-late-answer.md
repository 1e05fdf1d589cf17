# A repeated INVITE hid a late answer

**Found by** a model tester who read the Kamailio example, and then shown with Kamailio and sipp.

**How it showed.** A copy of an earlier INVITE arrived while one with no offer was open. The answer in the `PRACK` then took more than was booked, and the call went on.

**Cause.** Every INVITE cleared the note that its phone still owed an answer.

**The fix.** Only the first copy of an INVITE sets or clears that note. It costs one entry for a minute for each re-INVITE.

**Test.** `TestARepeatedInviteHidesNoAnswerInAPRACK`.
