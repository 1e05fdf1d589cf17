# A dark edge held each of a caller's calls for 5 s

**Found by** a model tester, with nftables dropping the packets to one edge. Two requests in a row at the gate took 5.0 s each, where the manual promised a failure at once.

**Cause.** Silence belonged to a connection. Each new dial had 0.6 s of grace, and a call that came within it waited out the whole dial. A caller that sends one call at a time begins every dial itself.

**Fix.** The gateway remembers a silent node for a minute, and calls then wait only 0.6 s for a dial. Doing so for every dial would fail the first call to an edge whose handshake is slow but sound.
`TestACallDoesNotWaitOutTheNextDialOfASilentEdge` fails without it.
