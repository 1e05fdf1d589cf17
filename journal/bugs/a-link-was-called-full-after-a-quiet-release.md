# A link was called full after a quiet release

**Found by** a model, while it fixed other false rejects. It was shown in the policy's model of a link, and not on real processes. Beside 4.9 Gbps of 10, a request for 5.09 Gbps got `LINK_FULL`, even with a wait.

**Cause.** An edge says nothing of what it frees within its band. The steward refused by its last figures, and only then asked the edges for new ones. By that time the refusal had ended the wait.

**Fix.** The steward sums what its edges may have freed without a word. A request that needs no more than that gets `QUOTA_ON_ITS_WAY` until they have answered.

**A wrong guess.** An edge that had been refused was given no such hope, since its refusal had had its audit. But the steward remembers a refusal until the edge next speaks, so a request 5 s later was refused unchecked. That now lasts only as long as the audit is fresh.

**What stays.** A steward asks at most once a second, and an edge believes its answer for a second. What is quietly freed meanwhile is missed. To ask for each refusal would let one caller's retries send a message to every edge of the link.

**Cost.** A request that is only just too large waits two round trips more for its `LINK_FULL`. No format changes.

**Tests.** `TestARequestIsNotRefusedRoomThatAnotherEdgeHasQuietlyFreed` fails without the fix. `TestKnownIssueALinkIsCalledFullForASecondAfterARefusalAlthoughRoomIsFreed` shows the rest, and that it ends.
