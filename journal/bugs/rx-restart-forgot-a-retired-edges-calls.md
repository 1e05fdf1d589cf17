# An Rx gateway's restart forgot a retired edge's calls

**Found by** a model tester. None of 10 owed aborts came, and the peer's calls reached 180% of the link.

**Cause.** A start dropped each saved call whose edge was not in the directory.

**Fix.** It recalls them all, and aborts those of an edge that has left. The file has the version of a directory that listed the edge, so a start from an older directory aborts nothing.

**Cost.** Each entry of the file has a few more bytes.

**Test.** `TestARestartedGatewayAbortsARetiredEdgesCalls`.
