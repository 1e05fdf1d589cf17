# A break passed over a half that was restarting

**Found** by chaos, as `worse-log`, in seeds 270124067 and 270126063 at 205f613a. On real processes, `experiments/cases/break-passes-over-a-half-that-restarts.py` lost 20 of 20 admits that the half had on its disk.

**The history.** A leader lost its disk while it was unpaired. The other half had a longer log than any backup, and said so. In the first seed it was stopping, and said so five times a second. In the second it crashed 90 ms after it had spoken. The break took a backup's copy at once.

**Cause.** One field held two things: where the other half's log ends, and whether that half could start now. A stopping half cannot start, so its word was dropped whole. A hang-up dropped it too, and also counted as knowing that nobody was left to wait for. So a half that had just shown a better log got less time than one that had never spoken.

**Fix.** `pair.Shown` keeps the best log that the other name has shown in the last 2 s, whatever else its message said. A break cedes to that log, and waits for as long as it is shown. A hang-up no longer shortens the wait.

**A wrong guess.** Our first version ceded on any remembered word. It then left the edge to an empty machine that had since taken the other half's name, and hung while that one could not reach home. A start now only waits if the machine that answers has less. It also stops ceding 2 s after the other name last showed any log.

**Cost.** Only such a break waits: for the other half's stop, and for about 3 s after it has fallen silent. A half that stays away for longer is still done without, as the manual says.

**Test.** `TestABreakWaitsForTheBetterLogOfAHalfThatIsRestarting` lost an admit in both of its cases before.
