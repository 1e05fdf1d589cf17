# Stalled watchers hung a sound one

**Found by** a model tester.

**How it showed.** Sixty watchers stopped reading at a gateway with 256 MiB. Another with the same token then got neither its events nor an error for the 60 s of the run. No release has this.

**Cause.** A stream's large message waits for room, and a watcher that read nothing kept its room for ever.

**Fix.** A stream is cut off if its message has been unread for 15 s while another of its token waits.

**Cost.** Such a watcher must resume from its cursor. In that run the sound one still waited 32 s.

**Tests.** `TestWatchersThatReadNothingMakeWayForOneThatReads`.
