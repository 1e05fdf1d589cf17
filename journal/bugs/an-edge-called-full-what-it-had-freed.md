# An edge called a link full that it had just freed

**Found by** a model tester, on real processes. 0.7.0 has it too.

**How it showed.** A caller was refused, released 35% of the link, and asked again 20 ms later with a `wait`. It got `LINK_FULL` for 40% of a half empty link.

**Cause.** An edge believes its steward's word of the free capacity for up to a second. Just after that word it hands freed quota back with no answer, so it had neither the slack nor a new figure.

**Fix.** That word no longer refuses a request which fits it together with the fall in the edge's own use since. The request is then short of quota, and the steward decides.
A link that the steward has called full is left as it was, since it says when that ends.

**Cost.** Such a request can get `QUOTA_ON_ITS_WAY` before `LINK_FULL`, if another edge has taken the room. The false rejects of [four scenarios](../false-rejects-in-0.8.0.md) did not change: `evening`, `kickoff`, `backbone` and `calls`.

**What is left.** Another edge's release is still unknown for that second. To know it, an edge would have to ask before each `LINK_FULL`, which it could do for a request that waits.

**Tests.** `TestAnEdgeCallsNoLinkFullForWhatItHasFreedItself`. A random load of about 1,900 calls at one edge had 4 to 9 such answers before, and none in two runs afterwards.
`TestKnownIssueALinkIsCalledFullJustAfterAnotherEdgesRelease` shows the rest.
