# An old machine kept the lead of its home

**Found** by a model tester, and listed as a known issue.

**How it showed.** An edge's machine was replaced while it still ran and led the edge's home steward. The new machine never started.

**Cause.** A start cannot reach a leader with its own name, so the old run was never superseded. The new machine told its backups that it ran, but they pass that on only to an older machine that asks, and one on its first disk never did.

**Fix.** An edge that leads its home asks too. One that hears of a successor counts as unfit to lead for 5 s, so another member takes over and numbers the successor.

**Cost.** Each steward's leader, if it is an edge whose home that is, sends two more small messages a second. A steward of one member still has nobody to hand over to, and its replacement has no books to go on with.

**Test.** `TestAnOldMachineThatLeadsItsHomeMakesWay` is the known issue's story, with 5 s in place of 20 s.
