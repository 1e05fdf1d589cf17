# Retiring a seed undid its revocation

**Found by** a model tester.

**How it showed.** The machines paused for 4 s, and a revoked and retired edge's key then got all of a running gateway's calls.

**Cause.** A seed that the directory did not list was asked as if it could speak for the cluster.

**Fix.** A node's certificate at such an address must be a speaker's, and not revoked. The handshake checks that, before any token is sent.

**Cost.** A fleet that misses the replacement of all its steward machines by new ids must be restarted.

**Tests.** `TestARetiredSeedDoesNotSpeakWhileTheMachinesAreAway`.
