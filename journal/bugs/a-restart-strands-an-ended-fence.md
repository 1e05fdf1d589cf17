# A restart stranded an ended fence

**Found by** a model tester, on real processes.

**How it showed.** A fleet went back to before a link was forgotten, was refounded, and got the link again without its old holder. After `fence end` and a restart, that edge held 80 of the link's 100 Mbps for good.

**Cause.** Its process still had a share from the snapshot's plan and listed it, so the fence became its quota. The next process had no such share, and returned nothing.

**Fix.** Only the plan decides whether a fence is [stray](an-ended-fence-held-a-link-for-ever.md).

**Cost.** The amount stays frozen until the fence's deadline, even if the edge never restarts.

**Test.** `TestADebtOnALinkThatItsEdgeDoesNotKnowNeverBecomesQuota`.
