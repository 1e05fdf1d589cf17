# A paused standby lets a replacement fence its pair

**Open.** **Found by** a model tester, on real processes ([the trial](../trying-the-fixes-of-pardons-and-twins.md)). [The fix for a running leader](replacing-a-running-leader-fenced-its-pair.md) left it, and 0.9.0 has it too.

**How it shows.** A paired leader's replacement starts while that leader still runs, and the standby is paused for 0.7 to 4 s just then. Of 15 runs, 13 ended in a break, and ten of those lost an admit. With the leader powered off first, nothing was fenced.

In three of the 13 the new machine also exited with 3, beside the old one. That was with pauses of 1.2 and 1.3 s, and did not show in 12 runs of 205f613a. So the later rules for twins may have brought that part in.

**Cause.** The leader goes on alone, so home lists only its name. The new machine waits 0.6 s for a silent half, and home then numbers it as the only holder.
In the simulator, the old machine next takes a later number with its own log, which ends the new one. It then hears of its successor and exits too.

**What could fix it.** The new machine could wait the whole 5 s for a silent half, at that cost to a new pair whose other half is off. Better, home could refuse an empty machine while a run with its name is in touch. There was no time to try either.

**Test.** `TestKnownIssueALeaderThatIsReplacedBesideAPausedStandbyIsFenced` shows the break. The new machine exits in that story too, which it does not assert.
