# A refounding stopped a pair for good

**Found** by chaos seed 280130919 at 5375632a, as `stuck`.

**The history.** A standby on an untrusted disk was stopped while its leader was down, and so [noted that its log was complete](a-waiting-halfs-clean-reboot-fenced-its-pair.md). Such a standby takes no refill until home has struck it off. Home was then refounded, and strikes nobody off for a run that it does not know. The leader offered a refill ten times a second, for ever.

**Cause.** A leader in that position gives its run up if the standby cannot help it. It took a standby that it could refill for one that would help.

**Fix.** A standby that has a fit log, shows no end to add to, and refuses a refill counts as no help. The run ends, and the pair starts as after any refounding.

**Cost.** That start is a break, as a single edge's would be.

**Test.** `TestAPairWhoseStandbyTakesNoRefillOutlastsARefounding` failed before.
