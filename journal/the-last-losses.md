# The last known losses

Eight rows of the known issues could overbook a link, lose a copy or stop a steward, and each had a fix that was not built or not tried. Chaos also had two excuses. Each test that is named here failed without its fix, or replaces one that showed the fault.

## A forgotten link that returns elsewhere

Books that have gone back can charge for a link that the plan has forgotten. They knew it only by its number, so under another number or steward it had no fence.

Ledgers now keep each link's name, and keep the old name for every edge that is still charged when a plan forgets the link. What remained was how the charge reaches the link's new steward.

| Carrier | Verdict |
| --- | --- |
| The founders' inheritance | It misses a steward that is not refounded, and a link that is added afterwards. |
| That, and an order to each running leader | It misses one that is dark just then, and needs a ledger operation. |
| A message that leaders repeat | A steward that is refounded at the same time grants before it comes. |
| **The refounding's plan** | Built; the others were only weighed. It reaches every steward in order, and lasts until the charge expires. The node that commits a plan already added its author. |

A steward fences such an *arrear* once, when either it or the link is new to the books, so a fence that an operator has ended stays ended. The checker's rule that no charge rises unless all fit now allows exactly that amount.

**What is left.** If the link was renamed after the snapshot, and returns under its new name, the books have only the old name and the plan only the new. No record joins them, as with a rename that lacks `was`.

## Books from before their first commit

They drew another secret, and so took an honest witness for a thief. The known fix was a signature that every edge would store. But the secret only has to be older than the books.
A refounding's order, or the Arbiter's leave, now gives all founders the same one, and each saves it in its first snapshot.

That also replaced two rules by one. Books take the bare word of an edge that they never served only if they drew their secret themselves.

## Trust that was withdrawn

An edge already learnt of a withdrawal from its home. A replica learnt of it only if the whole plan arrived before its probe ended, and it waited for that only if an answer to a second question came within a second. Each answer to a probe now says so itself, so no member that has the withdrawal is counted toward a bare majority.

**What is left** needs a majority of members that all lack the withdrawal, because they went back or never got it, and no node in reach that has it. They then hold and hear exactly what they would after a blackout with no withdrawal, from which they must go on.

## Two machines from one of `init`'s folders

Both drew an incarnation below 2^32. If those lay within 2^16, the silenced one passed the other at its next reboot.

An exact rule was weighed: the probe names its earlier incarnations, and a member that knows another one objects. It needs a stored list, and is still not exact among five, where a member that never knew the twin passes the new number on first.
So the odds were changed. An empty founder on a trusted disk steps by 2^44 to 2^45, and every step is at least half of its most. A reboot then passes a twin about once in 90 million such histories, by arithmetic, and never one that drew above it knowingly.
That is near the odds of two equal draws, on which every clone's silencing rests. Larger steps would be taken for a move.

## A refill for another machine

An edge refills a backup that can read neither of its logs only once another backup has it all. But that was the edge's rule alone, and the edge had heard from the replacement. A shipment now says whether the edge knows, and the backup refuses one that does not.

## A peer that was just ahead

An edge may dispute the time once a second, so that a stolen key cannot stop admits. The pause also dropped an honest answer that showed a freeze.

A turn for each new lead had been refused, since a liar could take one every few milliseconds. But a sound clock is at most 500 ms ahead, and news is rare.
So an answer that has gained on a lead of that size is heard, and up to ten such turns are borrowed from later seconds. A liar's rate stays at one a second, and a test allows 41 in 30 s.
An answer that has not gained shows nothing that the first did not, and another peer has confirmed the time since that.

## A plan that only one edge has

Machines waited 30 s for a jury, or for ever on untrusted disks. The first idea was to give up sooner. But a committed plan is in the log of a majority of the Arbiter, so its members were waiting for what only their own election could give.

They now go on if the plan that is named is the next one and their log orders it. A member with a worse log than another leaves the question to that one, which alone can get its vote. So no message changed.
Three trusted machines, and five untrusted ones, grant within 5 s with their last leader dark.

**What is left.** A plan that no log in reach has means that the disks have gone back, that the Arbiter was refounded, that the edge lies, or that most of the Arbiter is dark. The machines cannot tell which, and going on would overbook in the first two.

## A move while a steward shrinks

[The circle](moves-while-shrinking.md) was that the removal needs the copy, and the copy waits to be discarded by a majority that the coming roster lacks. Both options of that time discarded something.

The copy is now *acquitted*, and recovers like a disk that stayed. That needs every voter's answer, and a majority of the present roster that has a leader and needs no recovery. Two such majorities share a member, so of two copies the second hears of the first.
It also raises the term, or the leader would find an old copy short of what it had acknowledged and have it discarded.

The old objection was a leader's disk that had gone back too, beside a leaver that never heard of the commit. That is most of the members put back, and such a leader first canvasses every node. Chaos's operator no longer steps in here.
In 6,000 seeds that copy any members of a shrinking steward, leave their originals running and shift partitions, 1,117 copies were acquitted and no second group formed. The test keeps 40 of them.

## Chaos's two excuses

**Dark members at a cluster's first founding** stay excused, but only until each founder's first start has heard from the others. It used to last until each had applied an entry.
Suppose that A and B found the steward and grant to A's edge, that B's disk is lost and set up again from `init`'s files, and that A is cut off. B and C then hold the same bytes and hear the same messages as when A has never started.
Going on overbooks in the first history, which the fault model covers, and the model's `NO_FIRST_PROBE` shows it. Only an operator knows which it is, and `attest` says so.

**A new folder for a steward machine** stays too. Chaos issues one only if the machine has lost data, no machine that its plan names has a later plan, and most of that plan's edges do not offer the newest.
Then either no running node has the plan, or those that do are edges or strangers to this machine, and say just what a stolen key would.
Signed plans would not end that: the machines that signed may be strangers too, and an old folder cannot know whose key has been revoked since. Somebody has to give a new disk a folder in any case, and `cert issue` makes one with the newest plan.
