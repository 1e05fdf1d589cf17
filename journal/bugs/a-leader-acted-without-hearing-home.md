# A leader acted without hearing its home

**Found** by model testers, on real processes.

**How it showed.** A pair stopped although one half could have gone on, in two ways:

- The leader could send but not receive. It had its standby struck off, never heard that it might go on, and kept sending signs of life.
- The leader's disk filled just after its site was cut off. It closed its log for a standby that could not reach home either.

**Cause.** Both steps can only be completed by home, and the leader took them on an old belief that home was in reach. That belief lasts for seconds.

**Fix.** The leader first *sounds* home: it asks for the same pairing again, as a new version. That changes no holder, so it needs no rule of its own and no new message. It is a commit, and not a mere question, because the leader's node may itself lead home.
A leader sounds after two beats of its standby's silence, and drops that after four only if home has answered. After ten it stops sending, so that a standby which is still a holder takes over. It also sounds before it stands down for space.

**How we came to the second.** An unrelated change shifted the one seed of its known issue's test, which then passed. Seven of eight seeds still failed.

**Cost.** Home makes one more commit when a standby is silent for 0.2 s. If a round trip to home takes over 0.2 s, a leader waits that much longer for a silent standby. A standby that hangs up is dropped as soon as before. No request's path has a new step.

**What is left.** A restart just after a cut still closes the log, since a stop decides at once. A leader that reaches only its standby keeps the lead, since it cannot tell whether that one does better.

**Tests.** `TestALeaderThatHearsNothingMakesWay` and `TestADiskThatFillsJustAfterACutStopsNoPair` failed before.
