# A late Rx request revived its call after a lost disk

**Found by** a model tester, on real processes.

**How it showed.** A call began and ended in a tail. Seven seconds later, a retransmission of its first request reached another gateway, and booked it again.

**Cause.** The gateway [dated](../dated-reserves.md) every request as new.

**Fix.** One with the T flag is dated a minute before it came.

**Cost.** In the minute after a lost disk, a new call whose first request never arrived can get 5063, even an emergency call. Its redial is admitted.

**What is left.** If the original is the one that comes late, it has no flag, and the same bytes as a new call. A gateway that did not see the call end admits it. To refuse it is to refuse every new call for that minute, which was built before and not kept.

**Tests.** `TestARetransmissionRevivesNoCallWhoseEndWasLost`, `TestKnownIssueAnUnmarkedLateRxRequestRevivesACallWhoseEndWasLost`.

**Since then.** The gateway [asks the peer](../asking-the-rx-peer.md) about such a call, and releases it if the peer does not have it.
