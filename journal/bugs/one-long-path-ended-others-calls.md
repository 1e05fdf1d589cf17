# One long path ended others' calls

**Found by** a model tester.

**How it showed.** A GET of 12,000 `{` through a gateway ended five other callers' watches.

**Cause.** Escaping tripled it, and the edge closed the shared connection.

**Fix.** The gateway holds the headers that it sends to the edge's limit.

**Cost.** None.

**Tests.** `TestWhatAGatewayMustRefuseReachesNoEdge`.
