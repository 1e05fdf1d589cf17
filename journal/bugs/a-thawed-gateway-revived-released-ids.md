# A thawed gateway revived released ids

**Found by** a model tester, on real processes.

**How it showed.** A gateway with 5,000 Reserves a second was paused for 90 s. Callers released each id through another. After the thaw, about 120,000 of those ids were admitted for an hour.

**Cause.** The gateway refused calls for one second after a freeze. Whatever it had not read out of its sockets by then passed for new.

**Fix.** It drops every caller's connection that was open or queued during the freeze, and passes on nothing that it has read from one.

**Cost.** After a freeze of over 15 s, callers must connect again, and their watches start again from their cursors.

**Tests.** `TestAGatewayThatWasFrozenPassesOnNothingThatWaited`, which now finishes one request after the thaw, and `TestDroppedAreTheOpenAndTheQueuedConnections`.
