# A removed flow left an Rx call unreserved

**Found by** a model tester.

**How it showed.** Three kinds of call with 4,000 kbps of video got 2001 and held 1 kbps.

**Cause.** Any removed flow counted as removed media, even one of RTCP or one that a fork removed. A flow that was described again stayed removed.

**Fix.** Only a flow that is known to be media counts so. A fork removes nothing, and a flow that comes back is a new one.

**Cost.** Removing a flow that was never described frees nothing, unless it is the first.

**Tests.** `TestEachUpdateChangesOnlyWhatItNamesAtAnyGateway`.
