# A restart repeats a put-back

**Found by** a model tester, in a random run on real processes. 0.7.0 does the same.

**How it shows.** A fleet was declared put back, and `core-s1` refounded. Its members then crashed while their edges still waited for other stewards. They discarded their new replicas, and it needed `refound` again. That costs only time.

**Cause.** The declaration stays in the folder until the edge has judged its log, which needs its home. Until then each start takes it for a new one.

**Fix.** The boot mark cannot excuse a replica, since a node may run on an old disk and be declared afterwards. So the folder gives each declaration a random name, and keeps it for as long as the declaration's file is the same one and no start finds anything else against the disk.
Once the discarding is synced, the replicas save that name in their own log. A start that finds the same name in both places treats their disk as it would after the edge had judged its log. The edge still sees the declaration.

Deleting the declaration's file at that point would have been simpler. It was not done, since the file must outlast a lost data folder.
The name is saved only from feature version 8, so a fleet that goes back to before `finish-upgrade` behaves as it did.

**Tests.** `TestARestartDoesNotRepeatAPutBackUnlessThatIsDeclaredAgain`, `TestADeclarationIsNamedAgainOnlyIfNothingHasHappenedSince`, and on real processes `restart-after-a-put-back-undoes-a-refounding`, which now holds.
