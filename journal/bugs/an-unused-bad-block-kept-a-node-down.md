# An unused bad block kept a node down

**Found by** the model that made [a read error end a start](a-read-error-discarded-the-log.md). 0.7.0 started without that log.

**How it showed.** One block of a spare segment never read, and every start exited.

**Cause.** A start read whole files, and could not say what an error had hidden.

**Fix.** After its 3 s of tries, the start reads block by block, with zeros for those that fail. It goes on if the log is whole and no bad block has a header, a piece of the log, or a place for the next piece.
That place is straight after the last piece, or at the start of a spare segment. No readable piece may follow the last either, since the rest of its frame could be anywhere.
The bad blocks are then written over, so that the file reads as a whole again. A bad receipt is cleared too, and then says nothing, like a missing one.

**Left.** Any other bad block still keeps the node down, as do over 64 in one file. To go on as after a lost disk would undo acknowledged changes whenever the error would have passed. It was not tried.
The kernel may fail a block's neighbours with it: one bad block read as four.

**Cost.** Such a start takes 3 s longer. If a drive does not replace the sector when it is written, the log may later put a record there.

**Test.** `TestAStartDoesWithoutABadBlockOnlyIfItLosesNothing` makes each block bad in turn. It fails without the fix, and without any one of the three rules on the next piece.
On real processes, with a drive that never read a block of a spare segment, the edge lost nothing and had no fence. Before, it stayed down.

**A second reader** found no single fault that breaks the proof. It leans on the receipt in one place: a slot counts as unused, although after a power cut it may have the only copy of the last block.
The receipt then shows the loss, and nothing is cleared. So it takes a ruined last block, an unreadable slot and no readable receipt together, as in a log that 0.7.0 left at that power cut. That was not run.
On real processes, 43 power cuts were each followed by one random unreadable block. 36 starts went on, 7 stayed down until it read again, and none lost anything.
