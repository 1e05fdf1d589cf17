# A search outgrew a small gateway's memory

**Found by** a model tester. Two searches over 260 edges, each with 1,000 reservations of one owner, took a gateway that was given 128 MiB to over 275.

**Cause.** Each of 256 edges was asked for a whole page at once, and one of those pages was used.

**Fix.** Only the edge with which a page begins is asked for all of it. The others are asked for 16, and then for three times what they have given, until they and those before them have enough. [No more is asked for](a-search-took-a-page-for-each-edge.md) once a page holds 16,000 reservations. It held up to 256,000.

**Cost.** An edge with over 16 takes up to three more round trips, and more pages end within an edge. Speed was not measured.

**Test.** `TestASearchOfFullEdgesHoldsOnlyAFewPages`.
