# The upgrade undid releases that had been confirmed in doubt

**Found by** a model tester of the core, with `upgrade-forgets-releases.py`. Neither build has it alone.

**How it showed.** On cadb773 an edge in doubt confirmed 100 releases. The cluster was upgraded, a backup came back 680 s after the loss, and all 100 were live again.

**Cause.** Format 3 kept tombstones for the first ten minutes of a doubt, and refused copies after that, or after an operator's order. Format 4 takes copies for the whole doubt, and relies on
endings, which an old log lacks.

**Fix** (`edge/olddoubt.go`). If the old log ends within those ten minutes, its tombstones become endings, in the first frame of the new format. Otherwise that doubt goes on refusing copies
(`Record.NoCopies`). A closed copy that is inherited is treated alike. Refusing in both cases would be simpler, but would lose reservations that the release would have restored.

**Test.** `TestAReleaseInDoubtStandsAfterTheUpgrade`, on folders that cadb773 wrote in each of the two states. The id is live again without the fix.

**What is left.** A further lost disk, or a start with no proof, begins a new doubt that takes any copy, as in the release. Releases whose tombstones had gone can then be undone.
