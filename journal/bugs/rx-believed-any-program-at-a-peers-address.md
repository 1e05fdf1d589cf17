# Rx believed any program at a peer's address

**Found by** a model tester.

**How it showed.** While the peer was connected, a second program at its address ended its call and took the emergency class.

**Cause.** A peer is known only by its address and name, and could have any number of connections.

**Fix.** A peer that is listed with one address has one connection. A second is refused if the first answers a watchdog within 3 s, and replaces it otherwise.
This is no proof of identity. A program that connects while the peer is away, or under a listed prefix, is still believed. That would take TLS, which Rx here lacks.

**Cost.** A peer that opens several connections must be listed with a prefix. One that comes back from a power loss waits 3 s.

**Tests.** `TestASecondProgramGetsAPeersNameOnlyOnceThatIsSilent`.
