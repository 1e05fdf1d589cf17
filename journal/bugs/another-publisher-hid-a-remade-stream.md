# Another publisher hid a stream that was remade after 0.7.0

**Found by** the model that made [the fix for remade streams](a-remade-stream-lacks-events.md), by reading.

**How it showed.** A stream was made anew after 0.7.0's last run, and took one message from someone else. The next export gave it none of the earlier events, and exited with 0.

**Cause.** A state file of 0.7.0 has no receipt, so only a stream that had never had a message passed for a new one. That lasted until the export delivered something.

**Fix.** The stream that took the file's events was there when the file was written. So one that is younger, with all that it holds, is another. The first run saves the file's time in a stand-in receipt, since it writes the file even if it reaches no server.

**Cost.** One more field in the state file. A server whose clock is ahead, by more than the stream's age at 0.7.0's last run, gets the events once more.

**Left.** A file that was copied without its time, a server's clock that is behind, or a user who may not read the stream still hide it.
Sending everything again at each upgrade would close that. It was not built: every stream would get all that the edges keep twice, and the export would call the older events lost.

**Tests.** `TestAnotherPublisherHidesNoStreamThatIsMadeAnewAroundAnUpgrade`, which failed before, and `TestKnownIssueACopiedStateFileOfAReleaseHidesAStreamThatWasMadeAnew`.
