# Only stopwatches free capacity

## The problem

Release 0.8.0 ended reservations early in two ways, and model testers showed both on real processes.

- An edge that booted while it was cut off ran 150 ms fast. Its pings waited in a queue until a connection opened, so their round trips were long and all on the way out. The clock took half of each trip as the reply's age. Replies that were skewed alike confirmed each other, and the edge borrowed that time.
- Nodes that booted with wall clocks that were fast alike confirmed each other, and ended reservations by hours early. [We had left that](wrong-clocks.md#what-stays), because the only cure that we saw held dead sessions after every blackout.

The code decided case by case which leaps of the time to believe: at a boot, in a cluster of one, when borrowing, and by whether a peer had itself leapt. Each case was a guess about wall clocks, made from other wall clocks.

## First, chaos had to see it

Chaos had missed the first bug for two reasons. Its network dropped what a cut-off node sent, where the daemon queues it. And its checker allows 250 ms for a wrong clock, even in a run in which no clock is wrong.
It now has delays in one direction, connections that open late, and a check that no node's time is ahead of the fastest wall clock of the run. About a fifth of the seeds end with many wall clocks, or all, stepped or slewed ahead by up to three hours, with and without reboots.

On the rules of 0.8.0, 55 of the seeds 0 to 399 failed:

| Violation | Seeds | The first of them |
| --- | --- | --- |
| `runs-ahead`, by 54 to 224 ms | 19 | 2, 18, 21, 39, 45 |
| `unbacked-quota` or `over-granted`, after clocks ran fast alike | 36 | 8, 12, 16, 29, 34 |

A seed's story changes whenever chaos gains a fault, so the old rules are kept as planted bugs.

## The design

A reservation's room is freed once its stated expiry has passed and stopwatches have counted its ttl. `clock.Count` has one job, which is to know how much of a node's time no stopwatch has counted.

1. **A gap opens** at each boot, and whenever the time has gained 110 ms on the node's stopwatch, in one step or in many.
2. **A stopwatch that ran through the gap measures it.** A *sighting* says that some stopwatch showed no more than a reading when the edge's time was at least such. The log has one for the edge's own kernel, for each peer, and under `trust_rtc` for the battery clock. Any later reading of the same stopwatch, less 500 ppm, says how far the time has truly got.
3. **The rest is a leap,** which delays whatever began before it. That is the `Leap` that 0.8.0 already stored, so a cluster at feature version 7 needs no other code: it has no sightings, and so measures nothing.
4. **Each use of a peer's word takes its safe end.** A borrowed time is the early end of a round trip, and the second latest among the peers. A sighting is dated from when the ping left. A reading counts as made on arrival.
5. **An edge counts a horizon from when it asked.** A steward whose calendar is two hours ahead states a horizon that its own stopwatch will not keep. A statement now says what that stopwatch has left, and the edge counts it from the last report that the statement acknowledges. At version 7 it counts `max_ttl + lease`, which is too long by up to one renewal period.

`verify/model/gap.pml` has rules 1 to 3, and the dating of sightings. It passes in 14.6 million states, and each of six broken rules frees early. Our first bounds, five ticks and a ttl of three, passed 34 million states without ending, so it has three ticks and a ttl of two. Rule 5 is not modelled, and has a story and two planted bugs.

## What each step gained

| Step | Result |
| --- | --- |
| The early end of a round trip | No `runs-ahead` in 300 seeds. On real processes, 14 cut-off boots had leads of -1 to -2 ms. |
| Gaps and sightings | 1 failure in 400 seeds, which is the first wrong guess below. None in the next 400 once that was mended. |
| Horizons | An edge that is told a horizon two hours too late, over a link with 3 s of delay, keeps within the ledger's. |
| The battery clock | See the last table. |

With all of them, 4,000 fresh seeds from 710000 had one failure, which was the new check's own. It worked out the fastest wall clock from the faults that had been ordered, and in seed 711485 an earlier fault began a slew on top of a step.
It now takes that figure from what each process read. The next 3,000 seeds, from 820000, all passed. Chaos catches the four planted bugs that are left to it within 16, 24, 38 and 92 seeds.

## What it costs

These compare the commit that brought gaps with its parent, in the simulator.

| | Before | After |
| --- | --- | --- |
| Frames that an idle edge syncs in 10 minutes | 72 | 72 |
| Frames in the 5 s after a reboot | 2 | 2 |
| Messages a request, `steady` with 24 edges | 4.242 | 4.242 |
| False rejects, `steady`, of 89,697 | 0 | 0 |
| False rejects, `faults`, of 180,051 | 134 | 136 |

Sightings ride in a frame that is written anyway, at most every 10 s. Only a stopwatch that is new to the log forces a frame. A pong has two more fields, and a statement one.
`BenchmarkReserve` gave 2.8 to 3.6 µs before and 3.0 to 3.8 µs after, on a machine too busy to tell them apart. In a profile the clock has 0.5% of the samples, all in code that it had before.

The real price is paid after a total blackout. Nine edges fill a link to 80% with reservations of 90 s, and lose power for 120 s. Their viewers all ask again within 10 s of the restart.

| Who loses power | False rejects of 7,048, before | After |
| --- | --- | --- |
| One region of three | 0 | 0 |
| All | 0 | **1,322** |
| All, with `trust_rtc` | | 0 |

With arrivals that stay even, the second row is 0 as well, since dead reservations leave as fast as new ones come. We took the price, because promise 1 is a hard condition and promise 5 is not. The other history has the same disks and the same readings, and overbooks.

## Wrong guesses, and what we did not do

**"What ended before a leap needs no delay."** The old code skipped it. But capacity is held about 60 ms past an expiry, for a sound clock's error, and a leap swallowed that allowance. Seed 337 found it with clocks that were all being slewed. A leap now shifts everything that began before it.

**"Small leaps can be ignored."** 0.8.0 believed any leap under 400 ms. A time daemon that slews toward a bad server makes nothing but small leaps, and gains 8%. So gains add up. A sum under 110 ms delays all expiries alike, and makes no leap, because a leap costs each renewed reservation 64 bytes.
Such slewing makes a leap every 1.3 s for hours, so the list is kept to 16 by joining the shortest to its successor, which can only delay more.

**"A sighting is good for any later gap."** Suppose that nodes boot with clocks an hour slow, admit, and are then put right. A stopwatch from before the boot has counted that hour, but the new reservations have not had it. The model's `NO_FIRST_GAP_ONLY` is this.

**The memo stays.** We meant to replace `clock/memo.go` with the log's sighting of the kernel's stopwatch. But the memo does not measure a gap. It says whether the time was *trusted* when a process crashed, and that changes without a sync, as when a freeze shows. At version 7 it is also all that lets a cut-off edge go on after a crash. It can go once quota has moved to the log. [That has happened only for trusted disks](going-on-alone.md), so it stays.

**Borrowing stays,** without its cases for leaps. A node with a wrong clock still needs a calendar to state expiries in.

**A new boot's uptime is not counted.** It has surely passed if the disk stayed in its machine, but it is tens of seconds, and would be one more case.

**A steward's reclaim is no measure.** It proves that the reservations on its own links are over, but not those on other links, which may have been made later.

## The battery clock

It is a stopwatch with a grain of one second, so it measured each blackout up to 2 s short, until the daemon came to [watch for its next second](going-on-alone.md#the-time). The daemon reads `/sys/class/rtc/rtc0/since_epoch`, which needs no device and no capability, so the systemd unit is unchanged.
A log does not name the machine that its battery readings came from. Instead they are dropped when the disk is not in its place, or a backup's copy is taken.
It needs an operator's word because most machines copy their wall clock into it, and it is then just the wrong wall clock again. Our test machine has no battery clock, so the test on real processes gives the daemon a file in its place. **It has not run on real hardware.**

## What a second model found

A model tester tried the rules from the docs, in the simulator and on real processes, each with its own boot id and clocks.

**A suspension was counted twice, and that overbooked.** The tester drew 480 stories in which every node is at random rebooted, killed or suspended, again and again, while all wall clocks are stepped alike. Twelve freed a reservation up to 6 s early.
The first reading after a suspension arrives before the time has leapt. It was taken off the last gap, and then it measured the suspension's own gap too. Chaos runs clocks fast only as its last act, with no suspension after it, and the model has no freezes, so both missed this.
Now whatever a late measure takes off a leap is also deducted from the sightings made since. All 480 pass. The price is that a reservation made between the two gaps can keep its room for longer, by at most the suspension.
Dropping those sightings instead would have forced a frame for each, and left the edge with none for some seconds.

**Steward machines measured almost nothing.** Only an edge's four peers were sighted, and in a large cluster those are edges. When 24 edges lost power and three steward machines did not, 20 kept their dead reservations. That is the likeliest blackout, since the machines stand in data centres.
The pings that keep an edge's connections to them warm now sight two of them, which costs at most one more ping in 10 s. None of the 24 keeps anything.

**The gate locked viewers out, even on an empty link.** It took `unavailable` for an edge that had not answered. Skipping the overdue id would count each viewer twice, so that on a link which was 80% full, only a quarter could return at once.
Instead a Get in a batch shows the overdue reservation, so the gate can see that it is this viewer's. It releases that one and reserves the next id in one atomic batch, at no lower a rate. If the wall clocks were wrong, the piece that is on its way stays covered.

**A crash was charged drift,** although the same stopwatch ran through it. After five minutes of downtime, all room came free 183 ms after its expiry instead of 73 ms, for hours. It is now as before the crash.

**We built a way to reuse an overdue id, and took it out.** A Reserve with the same terms, over a minute after the stated expiry, ended the old reservation and admitted a new one in the same room. After a true blackout that passed the checker, with paths, links and groups.
But if the wall clocks are all fast, the same request is a retry. The holder's reservation then ended before its time, and its revision named nothing, which the checker called `altered`. Renewing in place instead would revive an ended reservation in the first history.
So a caller with a fixed id still waits, or releases the id and waits for its minute.

These held. The times are those at which a rival got the room, after the true end of the ttl, on real processes.

| Case | Late by |
| --- | --- |
| One edge reboots, in a cluster of two or of twelve | 0.17 s, 0.11 s |
| Nine edges reboot, and three steward machines do not | 0.15 s |
| All reboot with wall clocks two hours fast | 0.22 s, 0.32 s |
| All reboot with wall clocks 5 s slow | 5.1 s |
| An edge is upgraded from 0.8.0 without a reboot | 0.09 s |
| It is off for 5 s before `finish-upgrade`, and after | 5.1 s, 0.12 s |
| A blackout of 6 s under `trust_rtc`, with right and with fast wall clocks | 0.32 s, 2.05 s |
| The same with a dead battery | 6.1 s |
| The same with a battery clock that was set from the fast wall clock | **7.8 s early**, as the docs warn |

So `trust_rtc` on a machine that keeps the kernel's 11-minute copy is as safe as its time server, which is what 0.8.0 was.
An edge whose memory is full still renews everything after a leap. Its tables then grow by 36% and its log by 45%, which it can restart with, but it admits nothing new until over a tenth have ended.
The audit's `late-boots` trial fails 0.8.0 with 83 `lost` and 455 `wrong-terms`, and finds no wrong answer now.

## An answer to another process's question

Chaos seed 931314, at commit 55715eec, failed as `lost`. An edge sent a check-in and crashed, and its next process took the steward's answer. That process had never asked, so it counted the horizon from the machine's boot, and got one that was 48 s in the past.
That was safe. But the edge called itself ready while it could confirm nothing on that steward's links, until its next exchange there.

Keeping the time of asking in the boot mark would have been exact, but needs a new stored field. Instead a process takes a check-in's answer only once it has asked itself, which costs one round trip after such a crash.
`TestACrashDuringACheckInLeavesNoHorizonInThePast` shows it.

## A lead that was forgotten

In chaos seed 230016963, an edge's time was 111 ms ahead when it stated an expiry. It knew from its peers' wall clocks that it might be, and would have held the room that much longer. Then every wall clock was stepped 351 ms ahead.
The edge counted the 240 ms that its own time gained as a leap. But its bound on its lead fell to the usual 65 ms, since all clocks now agreed, and it freed the room 27 ms before the stated expiry. The whole ttl had run.

The checker could have excused that, as stated times are only true while the clocks are. We took the edge to be wrong, since that expiry was stated while they were.
While a leap stands, the edge now allows for the greatest lead that a trusted time can have, 250 ms. That holds room 185 ms longer, for about `max_ttl + lease` after a leap.

If the others only join the fast clock, its time gains nothing, and it looks just as if their slow clocks had been put right. Always allowing 250 ms would cure that, at a cost in every sound cluster. It is a known issue.

## What stays

- A wall clock may pull the time by up to 700 ppm with no gap, since that is how a slow stopwatch is corrected. Clocks that are all slewed ahead can therefore still shorten a ttl by 2.5 s in an hour. Holding every reservation for that long would cure it, at a cost in every sound cluster.
- The sightings from before a gap are kept only in memory. If the process crashes before the one peer that ran through the gap has answered, the gap stays unmeasured.
- A reservation that is renewed before a late measure arrives keeps the delay that it had then.
- An ended id's minute is still counted by the calendar across a boot.
- Counting a ttl does not mend a freeze of both clocks, in which the edge states an expiry that is too early.
