# A late copy of an Rx update undid a later one

**Found by** a model tester.

**How it showed.** A request for 1,000 kbps was held up in a cut. The peer turned to the other gateway, and later got 8,000 there. The old request then arrived, and took the call back to 1,000.

**Cause.** Each gateway knew only the requests that it had served.

**Fix.** The reservation's group now has the latest End-to-End Identifier and digests of the last four requests. A copy changes nothing, and an overtaken request may take nothing away. See [the design](../rx-acts-on-the-edges-record.md).

**Cost.** Up to 25 more bytes in each group, which now changes with each update. A peer that draws its identifiers at random has one lowering in 4,096 refused, if that is the first on another connection.

**Tests.** `TestALateCopyOfAnUpdateUndoesNoLaterOne`, `TestAnUpdateThatWasOvertakenTakesNothingAway`.
