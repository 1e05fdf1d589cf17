# A power loss with a steward away made readers skip saved events

**Found by** a model tester of the core, by reading, and confirmed in the simulator.

**How it showed.** An edge started cleanly while one of its stewards was away, and then lost power. A reader that was behind got `out_of_range` at once, although the disk had every event.

**Cause.** [A doubt keeps the old stream readable](events-skipped-after-power-loss.md) up to the last event that no rival start can have shown otherwise. For a log whose last run some steward had not confirmed, that point
counted as unknown, and nothing was kept. That was too little twice over. Such a run shows its events once one steward and both backups have it. And the events from before it are common to every rival.

**Fix.** The log is now judged by the same rule as the running edge (`Record.Confirmed`). Each run also logs the point that it began with, so a later start knows it, after any number of restarts and compactions.
Working the point out during the replay needs no field, but a compaction would lose it.

**Test.** `TestAReaderGetsTheSavedEventsAfterAPowerLossWithAStewardAway` in `lab/sim/rig`. Both of its stories failed before.

**Cost.** The log's state has one more optional number. A log without it is read as before.

**What is left.** The events of a run that was never confirmed could not be read before the loss, and an old cursor does not lead to them afterwards. A reader with no cursor gets them.
