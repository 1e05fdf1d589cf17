# Going on alone

## The problem

A cabinet whose power returned before its uplink answered `unavailable` to everything, even on a trusted disk, and its sessions expired. So did one that was only restarted while it was cut off. That broke promise 3 in two everyday faults.
[The models](models-for-deciding-alone.md) had settled the rules. This entry is about building them, and [the manual](../docs/concepts/recovery.md#going-on-alone) says what an operator sees.

## The quota is in the log, and still in the boot mark

The plan was to move the quota from the boot mark to the log, and delete the first. We could delete nothing. At feature version 7 nothing new may be written, so the mark is all that lets a crashed process go on.
And a disk that is not trusted breaks at a reboot anyway, so logging its quota would cost syncs and gain nothing.

So a trusted disk's log gets the very bytes that the mark gets, under the same keys, and one function reads both. A field that is added to one is in the other.
They differ in one thing. The mark has the returns that were *sent*, since a crash may undo the releases behind the others. The log has every return, since its frame has those releases too.
Each part names its run, so a close, a break and a start that declares the log complete all void them with no further record.

## A run without a number

The models let a run that goes on alone ship its frames, and rank them by three figures. That needs a new field in every mark, and a new rule at every backup.
We took the other history that the model allows, in which such a run **tells nobody of itself**. It has a new id and the last run's number, which is how a lineage shows it. Only the edge's own start ever ranks its log, and goes by where the last numbered run ended.
The price is that a disk which is lost meanwhile takes all of that run with it, even if a backup was in reach. The lease bounds what it admitted.

The start goes on beside the run, with the same lineage. If its verdict is to continue, the run takes the number in place, and checks in as any other does, so callers see no gap.
Any other verdict ends the run, and a new start breaks. That break's tail begins where the first run without a number took the log, since another machine may have run beside it.

A crash of such a run is not resumed. The next process begins another from the log, without the 2 s wait. So the limit outlasts crashes with no new state.

Every start from a trusted disk keeps its logged quota, and not only one whose home is away. An edge whose home answers and whose other steward does not would otherwise be worse off for having reached home.

## The time

An expiry asks how much time has passed *at least*. A lease asks how much has passed *at most*, and `clock.Count` knew only the first. `clock/downtime.go` has the second. Every deadline in the log is brought forward by as much as the edge's time may be behind: the drift, and 250 ms.

An edge with no peer in reach has no agreed time at all. Its wall clock will not do, since under `trust_rtc` that is set at boot from a clock which nothing ever corrects. So the time is the log's, plus what the battery clock has counted.

| Way to read a clock that shows whole seconds | Error | Why not |
| --- | --- | --- |
| Take the low end | Up to 2 s behind | Each stated expiry is that much early, which a ttl of 1 s does not survive. |
| Take the wall clock if it lies within those 2 s | Up to 2 s ahead | Room could be freed before a stated expiry, and a second reboot builds on that lead. |
| Watch for the next second, every 10 ms | About 20 ms | We chose it. It costs about four reads a second, and fits in the 2 s wait. |

A dead battery starts from the same date at every boot, so it can seem to have counted five seconds of a five-hour blackout. That is harmless to an expiry, and fatal to a lease. A reading counts for a lease only if it was within a year of the calendar.
A battery clock that stood still looks like a wall clock that is fast, so the lease must last by both.

## What it costs a calm edge

These are simulated, with the same build, and with and without leases. Syncs are those of the edges' own logs. A grant adds none.

| Scenario | Requests a second at an edge | Syncs | Messages to backups | False rejects |
| --- | --- | --- | --- | --- |
| `evening` | 125 | +0.7% | +0.5% | 0 and 0 |
| `steady` | 125 | +1.2% | +0.9% | 0 and 0 |
| `faults` | 125 | +1.9% | +1.8% | 1,018 and 1,017 |
| `idle` | 20, and then none | +2.9% | +2.4% | 21 and 20 |
| `steady` | 10 | **+4.3%** | +2.9% | 44 and 43 |
| `steady` | 1 | **+19%** | +8.5% | 372 and 389 |

The aim was 3%, and a quiet edge misses it. It pays 0.6 to 0.9 syncs a second more, which is a large share of few. We take those to be its answers to recalls, which must be synced and cannot wait, but we did not count them apart.

At first every return forced a frame, and `steady` took 1.7% more syncs at 125 requests a second, and 7.3% at 10. A return that nobody has asked for now waits up to a second for a frame that is written anyway, which gave the figures above.

## On real processes

The audit's trial `alone` cuts edges off, takes their power and judges the clients' record.

| Edge | First answer after its start | In the 4 s that were judged | p99 |
| --- | --- | --- | --- |
| With `trust_rtc` | Admits, renews and releases in 2.13 s | 215 renewals, and 151 of 151 new ids on a link with room | 28 ms |
| Another | 2.09 s | 216, and 148 of 148 | 12 ms |
| Without | Releases in 2.18 s | Every new id is rejected with `CATCHING_UP` | 17 ms |

No session was lost, and no command was given. **The p99 is not judged:** the machine was busy, its disk's own p99 was 15 ms, and the edges that had no fault took 33 ms.

Four runs of the trial `cabinets` mixed 229 reboots, cuts, snapshots of untrusted disks and commands, and overbooked nothing. They shared four cores with other work, so they missed their targets of time.
One was judged `early-reclaim`. Its record shows the quota unchanged, and a poll that stalled just between a check-in and the commit of its fence.

## What got worse

- **A trusted disk that is put back does harm while home is away.** Home used to catch it first. Chaos had relied on that, and now puts a trusted log back only where the boot mark shows it, or below feature version 8.
- **A trusted disk that fails cannot hand over without a fence.** Its close used to reach the backups from memory. The old machine could then go on alone beside the new folder, so the new one breaks, and `fence end --never-again` is the word that ends it.
- **`fence end` waits for up to a lease,** also after a refounding, unless it is given that word.

`retire` needed no rule. It frees nothing on an operator's word, and waits until the edge holds nothing. `refound` needs none either, as the models showed.

## Wrong guesses

**"The battery's measure is the downtime."** It runs from the last sighting, which may be 10 s older than the last write. With a lease of 10 s an edge refused to reckon at all, which chaos found in its first seed.

**"The accounts can lead a base, as the state does."** A compaction restates as many bytes as a frame already holds. With tens of thousands of links that made one step of 7.5 ms. They now end the frame.

**"The new test failure is the new feature's."** A tenant's flood found the disk full for one step. The log's length was that after a trim, and its space was measured before. The accounts' few bytes had only moved the trim into that step.

## A second reading

A model tester found three holes. A start could ask its backups only with a number, which comes from home. So with home away, the 2 s for witnesses left out the very nodes that have heard the most, and a trusted disk that had been put back spent its old quota beside them.
Such a start now sends them a seal with no number, which shuts no run out and gets the same answer. With steward machines it does not: the key that proves a backup's word is kept at home, and an unproven word would let a stolen edge stop another.

The other two came from 700 chaos seeds that all kept to these faults, which only 7% of the usual ones do.

- **A break undid what had been answered alone, although the disk was whole.** A stop on a stalled disk refills a backup from memory, so that copy ended one frame past the disk. The edge rebooted, went on alone, and broke at a refounded home. Its log ranked by its last numbered run, and lost to that frame. Such a copy has no answer in it, so against a log that has gone on alone it now counts only as far as the disk had synced.
- **The downtime came out too short.** A late measure of a leap lowers the sightings, so that no expiry counts that time twice. That is the safe end for an expiry and the wrong one for a lease, and the log had only the lowered ones for up to 10 s. In the seed the battery clock then seemed to have gone back, and the edge admitted nothing. A sighting now keeps what it has given up.

The test with tiny limits found a needless break. A full lineage could forget a run and keep one that had gone on alone under its number, and a backup that had been dark since then seemed to have heard a rival. They are now forgotten together.

The audit's rollback of a trusted disk in a cut had been shortened from 2 s to half a second, so that the witnesses were back in time. That left the edge a second to reconnect, and a slower one goes on alone with the old log, which the judge rightly calls wrong. The trial has its 2 s again, and goes back to a clean stop, which never goes on alone. The simulator has the stories with an open log.

Power losses and crashes at each moment of a start and of a heal, many reboots in one lease, a long idle spell, `Ensure` and a short horizon broke nothing.

## What stays

- A reboot by `reboot` closes the log, so that edge still waits for home, [unless it was cut off at its stop](bugs/a-clean-stop-ended-going-on-alone.md). A close is what lets its folder move.
- If the process crashes before anything has measured the downtime, the logged quota is gone until a check-in.
- A freeze of both clocks while the edge is cut off, followed by a power loss, can lengthen a lease by the freeze.
- The battery clock has not been read on real hardware. Under `headroom up` the machine's wall clock stands in for it.
