# An export passed events that NATS then lost

**Found by** a model tester.

**How it showed.** After a loss of power a stream lacked 980 of 1,212 events, and `--once` exited with 0.

**Cause.** JetStream acknowledges before it syncs, and the cursor was synced at once. `retire` trusted that cursor too.

**Fix.** The export [checks the stream and goes back](../unsynced-targets.md), and keeps a retiring edge's last events itself.

**Cost.** Two small requests a second, repeats after a loss, and more fields in the state file, which 0.7.0 passes over.

**Tests.** `TestAStreamGetsAgainWhatItAcknowledgedAndLost`, `TestAUserWhoMayNotReadTheStreamSendsAgainAfterAnyRestart` and `TestAnEdgeHearsOnlyOfWhatIsSyncedOrKept`.
