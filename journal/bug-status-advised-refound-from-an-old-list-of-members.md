# Status advised `refound` from an old list of members

**Found by** a model tester, with `advice-refounds-after-a-long-cut.py` and `advice-refounds-a-steward-that-has-moved.py`.

**How it showed.** A steward had replaced its members, and led beyond a cut. On the other side, `status` named only the former members, and advised `refound` if those were gone. They were, and the link was then booked to 180%.

**Cause.** Three branches of the advice named the silent nodes that may have replaced the members, and three did not. One of those three had just gained its `refound`, [for old copies beside a dark member](bug-status-advises-attesting-an-old-copy.md).

**Fix** (`leaderless` in `operator/problems.go`). Every advice to refound first names those nodes, or the first eight and a count of the rest.

**Test.** `TestStatusNamesEveryPossibleSuccessorBeforeItAdvisesRefounding` tries every state of three members, and fails in 60 of its 128 without the fix. Both scripts hold.

**Cost.** The advice is longer, and in a cluster without steward machines it names any dead edge.
