# A JSON watch took a lagging edge for an unknown one

**Found by** a model tester.

**How it showed.** Through a gateway it got `failed_precondition`, where other calls got `unavailable`.

**Cause.** The gateway looked for a stream's refusal only in its headers.

**Fix.** It also looks in the trailers, and in Connect's last message.

**Cost.** None.

**Tests.** `TestAWatchOfAnEdgeWithAnotherTopologyIsUnavailable`.
