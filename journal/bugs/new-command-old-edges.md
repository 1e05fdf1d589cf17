# The new command asked old edges for what they cannot do

**Found by** a model tester of the changes to orders, with `new-command-old-edges.py`. An operator may well upgrade the command on a laptop before the edges.

**How it showed.** With a folder that was newer than the nodes, `refound core-s1` took the attestation, tried for 10 s, and failed with "version 3 of the plan cannot follow version 1".
After `max_ttl` was lowered, every `apply` of the same file made a new version.

**Cause.** Two fixes gave the command new things to propose: a refounding that carries the folder's plan, and a date on which an earlier `max_ttl` lapses. The fifth release refuses the first, and drops the second in silence.

**Fix.** The survey already gives the lowest feature version that the nodes support (`hasOlderNodes`). `refound` now refuses before the attestation and names both ways on, and `apply` leaves the date out and says when to repeat it.
The plan's own feature version was not used, because it stays at 1 on upgraded nodes until `finish-upgrade`, which needs the very steward that is being refounded. The script's second mode now holds. Its first mode demands that the refounding succeed, so it still exits with 1 on the refusal; it holds on upgraded edges.

**Tests.** `TestARefoundingOnAnEarlierReleaseSaysThatItCannotKeepTheFoldersPlan` and `TestNoDateIsProposedToNodesThatWouldDropIt`, in `internal/cli`.
