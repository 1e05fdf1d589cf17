# Twins with one number lost what the backups had

A model tester started a stopped edge on two machines, while the only steward machine went back to a snapshot. Both got one run number. The new machine served, and both backups had its admits. The old one then broke, took its own log, and evicted the other.

**Cause.** Only pairs had [a rule for such ties](home-had-not-numbered-the-run.md). A break ranked the two runs by their lengths, and the one that had answered nothing was longer by its expiries.

**Fix.** A run that has yet to check in exits when it hears that another with its number has done so. If the old machine starts again, its log ranks by the runs before the tie. Nothing else pays for it.

**Test.** `TestOfTwoTwinsWithOneNumberTheOneThatHasServedCounts`, with the new machine alive and dead.
