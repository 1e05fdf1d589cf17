# The upgrade undid releases that had been confirmed in doubt

**Found by** a model tester of the core, with `upgrade-forgets-releases.py`. Neither build has it alone.

**How it showed.** On cadb773 an edge in doubt confirmed 100 releases. The cluster was upgraded, a backup came back 680 s after the loss, and all 100 were live again.

**Cause.** Format 3 kept tombstones for the first ten minutes of a doubt, and refused copies after that, or after an operator's order. Format 4 takes copies for the whole doubt, and relies on
endings, which an old log lacks.

**Fix** (`edge/olddoubt.go`). If the old log ends within those ten minutes, its tombstones become endings, in the first frame of the new format. Otherwise that doubt goes on refusing copies
(`Record.NoCopies`). A closed copy that is inherited is treated alike. Refusing in both cases would be simpler, but would lose reservations that the release would have restored.

**Test.** `TestAReleaseInDoubtStandsAfterTheUpgrade`, on folders that cadb773 wrote in each of the two states. The id is live again without the fix.

## A second doubt

That left a hole. `NoCopies` belonged to one doubt, so a further lost disk, or a start with no proof, took any copy again and undid the same releases.

What the old log knows is that nothing of the earlier incarnations is in use but what it holds. An operator's word (`lineage.Word`) says just that, lasts for ever and travels with every copy, so the migration now gives that word in place of the flag.
The first draft used the operator's own field, and review showed that a later refounding's fence would then have passed for one that an operator had ended. It has a field of its own, `Word.Shut`.
A copy of format 3 gives it too when it is merged. A log that has the flag is migrated.

The old release had already given up what such a late copy holds, and it cannot be had back: its log is the same whether an id was released in that doubt or never named. Such an id reads as `data_loss`, and its bandwidth stays fenced.

`TestAReleaseInAnOldDoubtStandsThroughANewDoubt` has a power loss and a lost disk after the upgrade, and a lost disk during it. The id is live again without the fix.
