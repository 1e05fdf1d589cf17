# A new link was called full because its number was a removed link's

Found by chaos, in [the refused work](../the-refused-work.md).

A number's count of reuses rises when its link is forgotten, and not when the next takes it. So a steward that was one plan behind took a request for its own link of no capacity, and the edge answered `LINK_FULL` on an empty link. The edge also kept the old link's advice.

**Fix.** The steward gives no advice on a forgotten number of which the edge holds nothing, and the edge forgets what it had heard.

**Cost.** None is known.

**Test.** `TestALinkIsNotFullBecauseItsNumberWasARemovedLinks`.
