# A stop said that its disk could be thrown away, although a steward needed its vote

**Found by** a model tester of the operator's tools, with `disk-swap-in-two-exits-0.py`. Two model testers then broke the first fix, with `two-failed-disks-exit-0.py` and `exit-0-gives-up-a-stewards-majority.py`.

**How it showed.** The manual replaces a disk after a stop that exits with 0. With two edges the steward then had no majority, `refound` put the new folder in doubt, and on a link 60% full none of 60 reservations could renew.
The same happened with three members, if another was dead or had a failed disk.

**Cause.** The exit status asked whether the edge's log and the copies that it keeps were safe elsewhere, and not whether its replicas were.

**The first fix** counted voters, and exited with 4 in a steward of one or two. We reasoned that a member which is merely away comes back. But nobody can tell it from one that is gone.
That became worse when [a failed disk stopped giving status 1](failed-disk-hides-exit-status.md), which had kept such folders by accident.

**Fix.** The status goes by the roll call that a stopping node already made for its warning: it is 4 unless each of its stewards has shown a majority without it.
A member that is unfit to lead does not count in a roll call, since its disk may have stalled or it may be stopping too. At first it gave no answer at all, which [could leave a steward without a leader](draining-member-keeps-a-vote-floor-up.md).

**Cost.** Every stop in a cluster of two exits with 4, as does one beside a member of three that is only restarting. Members that are stopped together take up to 2 s longer. A disk that has failed unnoticed still counts.

**Tests.** `TestAMemberOfAStewardOfTwoSaysToKeepItsFolder` and `TestAMemberOfAStewardOfThreeSaysToKeepItsFolderIfAnotherCannotVote` in the rig fail without the fix.
