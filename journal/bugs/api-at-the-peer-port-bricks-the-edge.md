# An API at the peer port kept an edge from starting

**Found by** a model tester, on real processes of f3e7481d.

**How it showed.** A typo made an edge's `api` equal its `peer`. After a crash it exited at every start, and so never heard of the correction.

**Cause.** The parser compared only peer addresses with each other.

**Fix.** It refuses an `api` that is any node's `peer`, or has its own node's peer port while either is on every interface or has a host name. `localhost` counts as 127.0.0.1.
A name is not resolved, since it may lead elsewhere on the node, or tomorrow.

**Cost.** A file that gives one node the same port under two names is refused even if they lead to two addresses. Running nodes are not affected.

**Tests.** `TestAnAPIAtAPeerPortIsRefused` and `TestAnAPIAtThePeerPortIsRefusedUnderAnyName`.
