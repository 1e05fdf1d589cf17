# The Kamailio example left a call's second INVITE unbooked

**Found by** a model tester.

**How it showed.** A call connected and held nothing, in two ways. Its INVITE failed after early media, and came again on another branch with the same CSeq. Or two INVITEs of one call were open at once, and one failed.

**Cause.** The first passed for a repeat, so its 183 seemed to raise nothing. No release had that. In the second, `ims_dialog` seems to keep one dialog for both, and the failure ends its session.

**Fix.** An INVITE without a To tag is new if its Via is. It gets 482 while an earlier one of its call has not failed.

**Wrong guess.** Knowing every INVITE by its Via failed `TestARepeatedInviteHidesNoAnswerInAPRACK`.

**Cost.** A caller that forks through the proxy, or dials in overlapping INVITEs, gets only one through at a time. Each call takes two more entries in the proxy's memory.

**Tests.** `TestAnInviteThatIsTriedAgainOnAnotherBranchIsReserved`, `TestASecondInviteOfACallThatHasNotFailedIsRefused`.
