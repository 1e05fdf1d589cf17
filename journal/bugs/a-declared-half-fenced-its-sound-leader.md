# A declared half fenced its sound leader

**Found by** a model tester, on real processes. 0.9.0 did not have it: [the fix for halves that are declared in turn](halves-declared-in-turn-fenced-nothing.md) caused it.

**How it showed.** A standby was restored from a snapshot, and declared as the manual says. Its leader had run without a fault since before the snapshot. It broke, and 18 of 20 sessions on a link that was 80% full could not renew. The guarantees say that one half may be lost in any way with no fence.

**Cause.** A leader broke for every declaration of its other half, lest both disks had gone back.

**Fix.** A process knows how much the other half has synced, as its leader or from its own takeover. If the declared log is shorter, that disk went back while this machine ran, and the leader only refills it. Otherwise it breaks as before. A leader sends no frame to a half for which it has yet to break, so a whole refill now uses the declaration up. `ceding.pml` has the rule, and breaks `unfenced` with `NO_WITNESS`.

**Wrong guess: spare a leader that is still in the run in which the declared log ends.** After a fleet has been restored and started, the half that is declared next has followed that very run.

**What is left.** The knowledge was first only in memory. The boot mark now carries it over a restart, from when the two part, but a leader that has rebooted since the restore still breaks. The log could carry it further, but a restored disk would then bear witness for itself: of two halves that went back, the later snapshot would excuse the earlier. A restored fleet would go unfenced if each half in turn also lost frames that it had synced, just before its declaration.

**Cost.** None.

**Tests.** `TestADeclaredHalfThatItsLeaderSawGoBackFencesNothing` and `TestADeclaredHalfFencesNoLeaderThatHasOnlyRestartedSince` failed without their fixes. `TestKnownIssueADeclaredHalfFencesALeaderThatHasRebootedSince` shows the rest. Chaos excuses no break of a process that has confirmed more, while paired, than the declared log has.
