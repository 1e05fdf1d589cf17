# A takeover ended an Rx search

**Found by** a model tester, in a run of Rx over TLS under load: `takeover-fails-the-search-for-a-new-call`.

**How it showed.** Sixteen callers opened calls at one gateway, and updated them at once at the other. Six kills of the edge's leader gave 30 updates the result 5012 after about 0.1 s, although the standby took over well within a request's 4 s.

**Cause.** A search waited for an edge that its follower had lost, but gave up at the first error of one that it had not lost yet.

**Fix.** It asks again in both cases, for as long as the request may take.

**Cost.** A search that meets an edge in the moment of its death says 5012 after 4 s, as later ones already did.

**Test.** `TestASearchOutlastsATakeover`.
