# One edge hung every search

**Found by** a model tester.

**How it showed.** An edge that answered with empty pages was asked for 54,000 in 20 s, and the search never ended.

**Cause.** The 3 s applied to each of the edge's pages.

**Fix.** An edge has 3 s for its part of one page of the search, and a minute for all, which the page token carries. So endless full pages end too. A page that is too long is a failure.

**Cost.** A search that is under way during a gateway's upgrade must begin again. An honest edge that needs longer is named as unanswered.

**Tests.** `TestOneEdgeCannotKeepASearchFromEnding`.
