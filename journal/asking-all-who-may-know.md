# Asking all who may know

## The problem

Each kind of start had its own list of whom to ask, and model testers found a loss or an overbooking behind each gap:

- [An old disk overbooked beside its backups](bugs/an-old-disk-overbooked-beside-its-backups.md), since with steward machines a start that might go on alone asked none.
- [An edge that went on alone copied nothing](bugs/a-lone-edge-copied-nothing.md), and nor did one whose backups returned while home was away.
- [A break erased the other half's better log](bugs/a-break-erased-the-other-halfs-better-log.md), and [a refill erased the standby's only one](bugs/a-refill-erased-the-standbys-only-copy.md).
- [Halves that were declared in turn fenced nothing](bugs/halves-declared-in-turn-fenced-nothing.md).

The rule now is that a start asks every backup and the other half, whatever its outcome will be, and that a log goes only once a whole one has taken its place.
`verify/model/ceding.pml` (265,000 states) and `ranks.pml` (300,000) were written or changed first, and each rule has a switch that breaks an assertion.

## A word that cannot be checked

With steward machines a backup must prove what it says, and the key was kept only at home. [Going on alone](going-on-alone.md) therefore asked no backup, lest a stolen one force a break.
But a word need not force anything. If the disk has the key's secret, the word is checked as ever. Otherwise it only makes the edge wait for home, which then judges. So a thief can cost an edge its going on alone only before that disk has the secret.

## Ranking what was written alone

A run that goes on alone bears the last numbered run's number. An old disk can write any length so, and must not outrank a copy that has what it lost.

| Way | Why not |
| --- | --- |
| A third figure in every mark, as the model has it | It changes each stored mark and each tag, and would work only from feature version 9. |
| Rank by position alone | The model breaks `unrestored` with `NO_NUMBERED_FIRST`: a lagging backup that is fed by a snapshot outranks the current one. |
| Take the position as an upper bound, and rank again once the copy has been read | We chose it. The lineage inside the copy has the third figure. It costs a second fetch, only after a trusted disk has gone back. |

A keeper needs no third figure, since the edge writes over no copy of which its log lacks anything. It does need to know that a stalled stop's unsynced frames count for nothing against another run. `backup/rank.go` has both.

The start seals the backups with its new number as soon as home answers, up to a second before its verdict. The run would have shipped nothing in that second, so it first shipped under that number while its marks kept the old one. That [shut the next run out](bugs/an-unfinished-start-shut-the-next-run-out.md), and such a start now only asks.

## Backups that home knows as stopped

[Copies that stay behind](copies-that-stay-behind.md) held that there was no fix: the edge can keep home's promise, or let a start overlook a copy. The second is never worse, since the frames that a start might overlook were otherwise on no other disk. So such a backup is fed, but a stop does not count on it, and a break gives it a little time.

**Wrong guess: feed any backup that answers, and have the start ask the plan's too.** That is simpler, but a backup that the plan dropped before home had listed it then held the best copy where no start looked. Six seeds of the package's random test failed. A node that home has never listed is still sent nothing.

**Wrong guess: give a stopped backup the witnesses' 2 s.** `TestABreakDoesNotWaitForABackupThatHadLongBeenDark` allows 1 s, and every power loss beside a dark backup pays it. It gets 700 ms, in which it is asked four times.

## The other half's log

| Way | Why not |
| --- | --- |
| Fetch it, as from a backup | A standby keeps an image in memory, and its frames have no tags. That is a second lender and a second audit. |
| Let the half with the longer log ask home | An old word that the leader's disk is empty would then supersede a sound leader (`NO_NAMED_RUN`). |
| The half that has the number cedes it, and names it | We chose it. The other half does what it does for `attest`, and the word lapses with the next number. |

A half cedes only if the other's log is better than the best backup's, so a usual break is as it was.

**Wrong guess: a half that has ceded waits for as long as it hears the other.** Chaos seed 813000199 hung: it had ceded to a machine that was then replaced, and the empty successor yielded to it. It now waits while the other says that it is starting, and for 2 s otherwise.

The other half is also a witness against a log that only its own machine could continue. A standby gets each frame before the leader's disk has it, so one frame more proves nothing. A stalled stop could send it many, and now sends one. A later run of the other half may never have checked in, so that only makes the edge wait for home.

## A refill

The standby wrote a frame that emptied its log. It now writes one that only ends it, and the leader's trim drops both. A start that finds that frame reads the log before it. If that was fit and its machine is still a holder, it takes over with no break.

The trap is the boot mark, which vouches for any disk that a standby has written to. An old log that was kept would have passed for proven, so one that is not fit is refuted first.

A disk that is too full for two logs still erases its own, unless the leader's answers wait for it.

## A declaration on one half

| Way | Why not |
| --- | --- |
| Add the two declarations up, as stewards do | It needs a record with a lifetime, and the manual says that a declared node is fenced. |
| The declared half breaks at once, or once it has caught up | It passes over what the leader confirms meanwhile. |
| It tells the leader, which breaks with its own log | We chose it. The declaration stands until the half has copied a log with a later declared break than its own knew of. So two that are declared together break once. |

## What the checker had to learn

It fails any break that passes over a half which answers. It had allowed that once a later run had checked in.
It told a later start's frames by their run number, which those of a run that went on alone do not bear (seed 781000102). An overtaken start is now held to all that each backup had at its seal.

It took the frames of an unfinished refill for part of a whole log (seed 78600487), and no longer does. A keeper erased a stalled stop's copy for a shorter one of a run that went on alone (seed 78601357). That lost nothing, but it now keeps both until the new one is as long.

In seed 781000788 a backup that had been given up was fed before home knew, and the next break took an empty log beside it. Such a backup now waits to be cleared, so a break never takes less than a silent backup had when it stopped.
The checker has no allowance for what a stopped backup got beyond that, so a rare seed may still meet that limit.

Chaos still puts a trusted log back across a reboot only if the edge has no lease, since nothing amid its faults makes a witness sure to answer. `putBackAlone` does it once they are over, beside one backup.

## What it costs

Nothing is added to a request's path. An edge that goes on alone ships as any other does.

- A break waits up to 700 ms for a stopped backup, and up to 2 s for a half that is silent.
- A trusted half that led unpaired waits up to 2 s for the other after a power loss.
- A standby's disk holds two logs during a refill, and a takeover in the midst of one rewrites the log.
- Declaring one half fences its edge, which it used not to, [unless the leader has seen that disk go back](bugs/a-declared-half-fenced-its-sound-leader.md).

## What stays

- A half or a stopped backup that stays silent for that long is done without, and its log is then replaced. Waiting for it would stop every edge whose standby is down.
- For a stopped backup that is a known issue, and no limit: waiting is possible, at that price.
