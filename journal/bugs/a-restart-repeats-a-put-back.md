# A restart repeats a put-back

**Open.** **Found by** a model tester, in a random run on real processes. 0.7.0 does the same.

**How it shows.** A fleet was declared put back, and `core-s1` refounded. Its members then crashed while their edges still waited for other stewards. They discarded their new replicas, and it needed `refound` again. That costs only time.

**Cause.** The declaration stays in the folder until the edge has judged its log, which needs its home. Until then each start takes it for a new one.

**Why it stays.** The boot mark cannot excuse a replica, since a node may run on an old disk and be declared afterwards. The folder would have to record that the replicas have obeyed this declaration, in a form that a new one replaces and that 0.7.0 still reads as declared.
That was not built. A mistake there would keep books that went back, whereas this only refuses.

**Test.** `restart-after-a-put-back-undoes-a-refounding` is expected to fail. It showed in 2 runs of 2, and held with `CONTROL=1`.
