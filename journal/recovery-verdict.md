# One verdict for each start

## The problem

Release 14e712e believed its disk unless a witness contradicted it. An outside client overbooked a link in four ways with that: a
block-level clone beside a paused original (114%), a region put back together (172-180%), a log whose last 4 KiB read as zeros (109%), and a
snapshot taken while no backup could hear (115-142%). In each, nobody was in a position to contradict. The guarantees listed most of them
as assumptions. The same release answered every loss that it did notice with a four-hour fence, and after any crash it admitted nothing until a backup spoke.

So the default was turned around: a start is in doubt unless it has a proof. The design came as a page of rules with three proofs (same
boot, closed, trusted disk). This entry records where the built design differs from that page, and why. The Spin model
(`verify/model/recovery.pml`) was written alongside the code, from a two-page note of the design, and was done before the code landed.

## The quota is in the boot mark, not in the log

The page has the edge log its quota, and sync each return before sending it, so that a crashed process can go on while cut off.

But only a start of the same boot may spend without a check-in, and that start has the mark. Every other start gets its totals from the
compare-and-swap, as before. So the quota never needs to outlive the boot.

| Where the quota lives | A return | A renewal, on an idle edge with 40 stewards | Format |
| --- | --- | --- | --- |
| In the edge's log | Waits for a sync of its own (0.3-0.4 ms here), on every recall | About 4 frames a second, each shipped to two backups | New records, restated at every base |
| In a log of its own | The same sync, competing with the answers' | 4 syncs a second | A new log |
| **In the mark** (chosen) | One write to memory, 0.82 µs | Nothing on disk | None that must outlive a release |

Only the last was built, since it is better in every column. One rule makes it safe: the mark holds `returned` as of the reports that have
*left*, not as decided. A return that is decided but waits for the sync of its release may lose that release in the crash.

## The mark lists ends, and is written before the frame too

The page updates the mark after each sync. Then a crash between the sync and the update leaves a log one frame ahead of the mark, and
"at or past the mark" has to be accepted. That also accepts a log that a clone has extended, and it cannot work when the frame in flight trims away
the marked one. So the mark lists a running digest for the last synced frame and for each frame in flight, and the log must end at exactly one of them.

Three cases needed more than "matches or not", so each listed end carries what it would prove:

- A start with a weaker proof that is killed before its first frame lands must not resume the *old* run, and must not count as contradicted
  either. That end is listed as "no evidence".
- A replica that has rebooted and is killed before its probe of the others ends must not be excused next time. A single `SameBoot` flag, which was
  the first interface, had this hole.
- A closing run ships frames before they are synced. From then on only the last frame written is accepted.

The model found that the mark must change before the close record is *written*, not only before it is sent: copying the disk is also a way of leaving.

## "Sealed" replaces "closed"

With the page's rule, a clean stop followed by a start and a power loss 100 ms later is in doubt, although that run admitted nothing. What
makes a close safe is that its author cannot admit again without checking in at a later position. That is equally true of `init`'s folder, of a run
that has not been vouched for, and of a log from an earlier release. So one flag covers all four, and the migration needs no rule of its own. The check-in
must carry the position of the frame that cleared the flag. It used to carry the last frame written, which could be one short.

## Releases wait for the first check-in

Earlier releases took a Release at any stage. The model showed that two starts from one closed disk break that: the first acknowledges a release and dies, the
second wins every steward with no doubt, and the id is live again. A new run now answers `unavailable` until one steward has checked it in.
That is a cost for an edge that reboots while cut off. It also removed a case: an inherited log never has to be merged with releases taken in the meantime.

## A closed log from a backup is inherited whole

| Option | Why not |
| --- | --- |
| Merge it as after a lost disk, then tell the stewards not to fence | It needs a second ledger rule, and a second "restored" bit, because the closed run may itself have been in doubt. Events and link states would each need merging too. |
| Write the fetched frames into the own log verbatim | A crash halfway leaves a log that claims the other's ancestry with half of its contents. |
| One frame with the whole image | 60 MB at 1.5 million reservations, past the limit of a peer message. |
| **Swap the image in memory, restate it, and change the ancestry in the last frame** (chosen) | The ledger needs no change at all: the heir has the same incarnation. |

## The second copy of the position

It exists to show a tail that reads back as zeros on a trusted disk. `experiments/tip` times a commit at 250 a second, in three runs on a busy machine:

| Second copy | p50, µs | Hole |
| --- | --- | --- |
| None | 301, 315, 378 | Any zeroed tail that no backup had heard past |
| **Written after the sync, synced within a second** (chosen) | 335, 346, 426 | A disk that loses synced data in a power cut, within a second of writing it, while no backup hears |
| Synced before the answer | 475, 507, 647 | None |

The p99s (0.6-3.2 ms) were the machine's noise in every row. The synced copy makes every answer 60-70% slower, and cannot overlap the log's sync, because a copy that is ahead
of the log would turn ordinary power cuts into doubt. It would also break "one sync", and with it the target of twice a bare sync. The hole that is left is a trusted disk that goes back while nobody can hear, which the guarantees state anyway.
We later took the synced copy after all: see [bugs/trusted-tail-is-lost.md](bugs/trusted-tail-is-lost.md). An untrusted disk writes no second copy, as it is in doubt after a reboot in any case.

## Who wins between two live copies

An unknown incarnation in a witness's memory can mean "this disk is old" or "this run has been replaced". The first must take over and the second must stop, or the two fence
each other for ever. Incarnations were already named by date, so the rule is that a run stands down for a date after its own vouching.

My first version had a hole that I found on paper. A restoring start hears of a rival dated 30 ms ago, and then dates itself by the *earliest* that the time may be, which is 60 ms ago.
Each then takes the other for the earlier. A new date is now also later than every date in the ancestry.

A superseded process exits with status 3 and voids its mark. We considered making its disk refuse every later start. But an operator whose new machine has died would then have to wipe the only disk left,
so a later start is simply in doubt, and takes over.

## What the simulator found after the model had passed

The model has no refounding, no clocks and one backup, and every fault that was left lay in one of those. Each took tens of thousands of seeds.

| Seed | Fault | Fix |
| --- | --- | --- |
| 101197 | A merge forgot tombstones that were made under an untrusted clock, so a released id came back. | They are dated first. |
| 202047 | A late fetch brought a *later* rival's copy into the ancestry. The earlier incarnation then checked in over it, with reservations that had no quota. | A copy's end is judged like any witness's word, and a steward refuses an earlier incarnation. |
| 403600, 3009261 | The clock's memo in the mark went stale in two ways, so a resumed process missed a freeze. | It is rewritten whenever either clock is set. |
| 3009030 | An id that had ended on the start's own old disk read `not_found`, although a lost incarnation had admitted it again. | Its tombstones are doubted like a backup's. |
| 4020982 | A steward was refounded while reservations were being kept, and nothing covered them. | The edge stays awaited until the order is done. |
| 4069275 | A sealed log is a proof only because the stewards remember later runs. A refounded steward remembers none. | Such a start is in doubt, unless its disk is trusted. |
| 8053448 | The same, for a closed log that was inherited onto a trusted disk. Trust in the disk says nothing of a log from elsewhere. | A moved log is doubted there too. |
| 8048856 | A start found its log's end missing and was killed. The disk was put back, and the next start of that boot trusted it. | A start with no proof leaves evidence in the mark. |
| 8088151 | A refounded steward credited each class limit with the edge's whole quota of the link, so a class passed its limit. | An edge claims each limit that it knows by itself. |
| 20300474 | A steward was refounded after it had turned its fence into quota for kept reservations. The edge claimed that quota, took the new fence to cover them, and spent it again. | Quota that is set aside is not claimed. |
| 60012237 | A refounded steward fenced only as much of a class's limit as of its link. The link had just been lowered, so that was less than a silent edge held, and the class passed its limit. | All of a limit that nobody has claimed is fenced too. My first fix dropped the old rule, which a second reader showed is needed for a limit that a silent edge does not know. |
| 70036968 | A new run showed an expiry's event before any steward knew of the run. Another start from the same closed log took over with no doubt, and gave that event another time. | Events wait for the first check-in, as releases do. |
| 80089855 | The fix for 8048856 left evidence in the mark even for a start that lacked only trust. After a kill, the disk then counted as new, and did not found a steward that needed it. | Only real evidence is left in the mark. |

Seeds 20300474 and 60012237 came from a mix of faults that is dense in refoundings, at 1 in 2,500 and about 1 in 50,000. The three before them came from 100,000 seeds at 056f201. The only other failure there, 8098405, is a member of a two-member steward that lost synced data, which the guarantees state.

For 4069275, claiming in doubt at that one steward would have stopped the overbooking with no fence elsewhere, but would have left `not_found` for the lost admits. So an honest edge that
restarts cleanly while its steward is dead pays for a fence once that is refounded.

Three kinds of failing seed were not fixed, and are stated in the guarantees. They are half or more of a steward's members running twice, one of only two members going back, and a new topology that only a superseded machine had.
In each, no surviving node has anything to go by.

A damaged log of plans stays damaged until a newer plan comes, and each crash until then costs another fence (seed 60082094). I had a start write it afresh, and took that back within the hour. A second reader showed that
the damage is evidence: it stops a founder whose replica is damaged too from founding a refounded steward twice. The checker now excuses each start that finds it so, and also one whose trust was only in the lost plan (70043747).

## An unconfirmed log

The fixes for 4069275 and 8053448 were two special cases: "the disk is untrusted" and "the log was moved". Reading them side by side showed three more holes of the same kind, which no seed had drawn.

- A moved log that stopped cleanly before every steward had confirmed it counted as the disk's own at the next start.
- `init`'s folder counted as a trusted disk's own. An operator who re-images the machines of a lost steward from those folders, and then refounds it, would have had the fence lifted over all that they had admitted.
- A sealed log that was already in doubt was exempt, only because the rule would otherwise have fired again for the incarnation that it began. That log's doubt could end before a later run's admits did.

The first cure stored the fact that the log was believed for its seal alone, and still let a trusted disk's own log through. Once the model had refounding, it broke that in seconds. A trusted machine dies, and the edge
runs on another for a while. The steward is lost and refounded. The first machine is powered on again, and its wiped backups vouch for it. No disk was cloned, and the fence is lifted over the second machine's admits.

So no proof but the same boot stands without the stewards' memory. Every new run is unconfirmed until the last steward has checked it in, and the rule is one condition where it was four.
The price is that a trusted edge which reboots while its steward is lost is in doubt once that is refounded. An operator is then at work anyway, and `fence end --keep-restored` drops nothing.

At first the edge went into doubt on any standing that said it was awaited. Two seeds in 100,000 (50059097, 50064555) delivered an old one to a later run, long after the steward had an account for the edge, and that cost a needless fence.
A nonce in the greeting would have left a deposed leader's answer, and noting check-ins in the log would have left a crash before that sync. So the steward now decides. It refuses the check-in of an unconfirmed run by name, and only after a commit.

One case is left to the operator. A refounded steward cannot know that the first machine to report for an edge was superseded before the old ledger was lost. Asking the backups again would only narrow that,
since the losses that end a steward often take backups too. `refound` used to have the operator attest this only of the edges that answer, and now of all.

## A mistake

The first landing answered nothing at all for seven minutes. `l.saved, l.flights = l.flights[n-1].pos, slices.Delete(l.flights, 0, n)` clears the slice before it indexes it, since Go does not order an index against a call.
The format test showed it at once, but I had landed before running it, to unblock other work.
