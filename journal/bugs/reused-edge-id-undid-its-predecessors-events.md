# An edge with a reused id undid its predecessor's events

**Found by** a model tester.

**How it showed.** An edge was retired, and a new one took its id. Readers were told of a lost tail from sequence 1, which covered all 1,000 real events of the first.

**Cause.** Such an edge numbers its events from the time, and any first sequence above 1 was taken for a break.

**Fix.** An edge's very first stream gets an even id. A break's has always been odd, and only that leaves a tail.

**Cost.** None. Older programs take any id, so the format is the same.

**A second fix.** A successor that first ran on 0.7.0 still told of that tail. So did one that lost every copy of its log, since nothing then says where its own sequences began.
Such an edge now says that the sequences before its log's first are not kept, which fails one `--once`. So none of them is taken back, not even its own.
The plan could have dated the successor, but by the clock of whoever ran `apply`, which nothing checks. A slow one would again undo real events.

**Tests.** `TestOnlyABreakUndoesTheSequencesBeforeAnEdgesFirst` and `TestAReusedIDUndoesNoneOfItsPredecessorsEvents`.
