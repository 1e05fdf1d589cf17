# A search took a page for each edge

**Found by** a model tester, in [the bound on a search's memory](a-search-outgrew-a-gateways-memory.md). No release had it. On 16 real edges, 320 reservations came in pages of 36, 20, 100, 60, 84 and 20.
In a test, 100 edges with 100 each took 75 pages and not 10. Each page asks up to 256 edges anew, and waits for the silent ones.

**Cause.** An edge was asked for no more once all edges together had given a page. But a page ends at the first edge that has more, so what later ones gave was thrown away.

**Fix.** Only what an edge and those before it have given counts. Whatever the order of the answers, no further helping is asked for once the search holds 16,000 reservations.

**Cost.** Helpings that are under way can take that to four times as many, if the later edges answer first.

**Tests.** `TestASearchFillsItsPagesFromManyEdges` and `TestASearchHoldsLittleThoughItsLastEdgesAnswerFirst`.
