# Rx forgot a termination after a minute

**Found by** a model tester.

**How it showed.** An edge was cut off from its backups for 65 s, and lost its disk. Four calls that had ended were booked again for their whole lifetime.

**Cause.** An ended session was dropped after a minute if its edge was followed, which says nothing of the backups.

**Fix.** A hash of the session stays until its expiry. A listing that shows it has it released again.

**Cost.** Some 40 bytes for each, by estimate, and no more of them than `--rx-max-sessions`.

**Tests.** `TestALostReleaseIsMadeAgainHoweverOldItIs`.
