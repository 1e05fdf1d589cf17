# Holding a break up beside a twin

## The problem

About one chaos seed in 1,500 ended in `needless-break` beside a replaced half that ran on. We traced four at 205f613a.

| Seeds | History |
| --- | --- |
| 270121827, 270122043, 270124267 | The real half led unpaired. Its twin took a number, since home lists a name. The real half took that for its successor and exited. The twin then left the edge to the other half, which broke. |
| 270124883 | The leader lost its disk. An empty twin of the standby said that it had no log, and was believed. |

[The earlier design](a-name-is-not-a-machine.md) relied on an old machine hearing an answer within half a second. But an answer goes to whichever machine of a name spoke last, and a busy successor nearly always has.

Age cannot settle all of this. A wiped old machine that first runs after its successor has started *is* the newer disk, and its history is that of a real replacement. So the rule is that whichever of the two is to stay, the whole log is used first.

## What we chose

Each rule only makes a start wait, or a process stay. None lets a log be continued that could not be before, so we wrote no new model.

1. **Home refuses the older disk.** A start that could only break names its disk's age. Home's node refuses it while it hears a newer one of that name, so nothing has to be delivered to the old machine.
2. **A half stays while its log may be the only whole one.** A twin's number ends it only once that run has checked in. A twin's age ends it only when a leader can do without it, or its own log is of no use. It then takes the edge back, pairs, and hands over.
3. **Any recent word holds a break up.** A start does not break within 2 s of hearing a fit log in the other holder's name, whoever says otherwise since.
4. **A holder that lacks what home has heard may be another machine.** The break gives the real one the witnesses' 2 s to speak.
5. **A copied or damaged disk gets a new age only once its edge rests on it.** Until then a copy is just newer than its original, and a damaged disk is the oldest but one. An old machine with a damaged stamp never gets that far, and a damaged successor does at once.

## What we did not build, and what failed

| Option | Verdict |
| --- | --- |
| Keep each holder's disk in the ledger | Home would know that the speaker is another disk, but not whether the listed one is lost. The start would have the same choice of waiting or breaking, and a position tells it as much. |
| Wait for an operator whenever a holder's name shows less than home has heard | It would stop every pair that has lost both disks. Argued only. |
| Have home refuse any older disk | An older half with the only whole log would wait for a newer, empty one, which waits for it. Argued only. |
| Refuse by any difference in age | Two clocks that were 300 ms apart put two new disks in the wrong order, and a story waited too long. Ages must now be half a second apart. |
| Let a standby exit whenever it is led | One that had been paused still took its dead leader for alive, and exited with the last fit log. |
| Let it exit unless the leader's name has since said that it does not lead | Those messages had gone to the twin. A paired standby now exits only if its leader has spoken since it was first told to. |

## Cost

Nothing is added to a request's path, or to a takeover. A pair that has lost both disks breaks up to 2 s later. An older disk that must break waits until 1.5 s after a newer one was last heard.
An old copy of a folder that is started on a new machine now exits with 3 while a later machine of that node runs. Before, it evicted that one.

Rules 1 and 5 need feature version 9.

## What is left

A successor that is paused or cut off for over 2 s cannot be told from a dead one. That is [a known issue](../docs/known-issues.md#a-replaced-half-that-boots-with-an-empty-or-damaged-disk-can-displace-its-replacement), and `TestKnownIssueAWipedOldHalfSpeaksForASuccessorThatIsPaused` shows it for a pair. The checker has no excuse for it, so a very rare seed may still fail.
