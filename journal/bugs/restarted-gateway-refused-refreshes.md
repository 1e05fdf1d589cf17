# A restarted gateway refused the refreshes of an edge that was away

**Found by** a model tester.

**How it showed.** A refresh that needed nothing got 5012, and Kamailio hung the call up.

**Cause.** The gateway's file leaves out the time between two starts, so it could not say how long a call had left.

**Fix.** Each entry also has the call's sure end by the machine's stopwatch, and a name for that boot. A wall clock was ruled out, since a step back would state time that is not booked. **It stays open after a reboot, and for a gateway with no file.**

**Cost.** Some 20 bytes for each entry, and a reading of the stopwatch. Earlier releases ignore both fields.

**Tests.** `TestARestartedGatewayGrantsARefreshForTheTimeThatIsLeftUnlessItsMachineHasRebooted`.
