# An earlier release wiped the backups after an upgrade

**Found by** two model testers, on real processes.

**How it showed.** After `finish-upgrade`, an edge came back with 0.7.0 and an old or empty disk. It served without its backups' copies and then overwrote them, so 1,000 of 1,010 acknowledged reservations were lost.
Beside steward machines it ran on, took no later topology, and admitted with a revoked token.

**Cause.** Only its own stored plan stopped an old program. Its peers still spoke the older protocol, and numbered its run. A start also took a copy that it could not replay for no copy.

**Fix.** A node speaks no version of the peer protocol below its plan's feature version, and hangs up on such connections when that rises. So 0.7.0, which cannot be changed, gets no run number and reaches no backup.
A start of this release that cannot replay the best copy tries an equal one, and otherwise waits until `attest` gives that backup up.

**Cost.** The old program waits and logs why, rather than exit. A copy that passes its checksums and is still malformed now needs an operator. No format changed, and a handshake builds one more TLS configuration, which was not timed.

**Test.** `TestAReleaseBelowThePlansFeatureVersionIsShutOut`, `TestAStartKeepsTheCopiesThatALaterReleaseWrote`, `TestNoLesserLogReplacesACopyThatCannotBeReplayed`.
