# An API at the peer port kept an edge from starting

**Found by** a model tester, on real processes of f3e7481d.

**How it showed.** A typo made an edge's `api` equal its `peer`. After a crash it exited at every start, and so never heard of the correction.

**Cause.** The parser compared only peer addresses with each other.

**Fix.** It refuses an `api` that is any node's `peer`, or has its own node's peer port while either is on every interface.

**Cost.** None. A host name beside another name or an address still passes on one port, since the listening flags may part them. `--api-listen` starts such a node.

**Test.** `TestAnAPIAtAPeerPortIsRefused`.
