# A check written from outside

**Problem.** The simulator's checker and `headroom judge` share their authors' idea of a right answer. `audit/` was
written by a model that had read only the promises, the interface, the manual and the `.proto` files.

## Choices

- **Every answer on an id is judged, not only a read-back at the end.** All three wrong answers below lay in the moments
  between a restart and its restore, which a read-back once the edge is up never sees.
- **Early reclaim from the clients' record.** Overbooking alone is blind for the last `lease` before a horizon, since a
  dead edge's reservations have expired by then. So what was live when the edge fell silent is counted as held until its
  horizon. To try it, the horizons in two real records were moved later: nothing was found at +1.0 s, and 4, 9 and 13
  violations at +1.5, +2 and +3 s. Reclaim really comes at +1.1 s, so it sees a reclaim about 0.4 s early.
- **Batons to time refills.** Ordinary load is admitted from slack and says nothing of the steward. Two edges that take
  turns at 60% of a link need a transfer for each turn.
- **Reserved includes the 250 ms after an expiry.** With ttls of 6 s, 2 to 6% of settled requests are false rejects
  by live reservations alone, and almost none once the documented 250 ms and the calls in flight count. Both are printed.

## What it found

At 97027cb and 60d30cd nothing was overbooked, lost or reclaimed early. But:

| | Seen | Outcome |
| --- | --- | --- |
| A | While a lost disk was being restored, a repeated Reserve of a live id was *rejected*; then Get showed it live. | Fixed. What remains is `limit:rejects-live`. |
| B | A disk rolled back in place answered from its old state, marked `unconfirmed`: 105 stale answers in 2 s while cut off. | Fixed: `unavailable` until a backup vouches. |
| D | That disk said "released or expired", unmarked, of an id whose Extend it had lost. | Fixed. |
| C | After 11 s without a majority, a dead edge's quota came back 12 s late, with 248 false rejects. In a random mix, 21 s late. | Kept, and documented: `limit:late-quota`. |
| E | With one region dead, restarting the others left the core's steward leaderless with three of five members up. | Kept, and documented: `limit:four-of-five`. |

The three limits began as violations. They were set apart after the guarantees were changed to state them, each with a
bound past which it is a violation again, and they still keep the exit code from 0.

## Mistakes in the check

- It took an id's first Reserve for its terms. But a wipe may take an admit of the last 100 ms, and a Reserve with other
  terms is then rightly admitted. The terms are now those of the first admit that no lost disk may have taken.
- Its record was one growing slice under a lock. Seconds with a p99 of 100 ms were mostly the load's own delay in
  sending, up to 93 ms. The record is now kept in blocks, and that delay is printed.
- The first full disk harmed nothing: a grown log reuses its files, and the edge admitted through 12 s of it and a power
  loss. `hosts.sh` now also fills the disk under a young log, and fails unless a write did.
- After a lost disk it took any look at a link that did not show the quota frozen for its return. With edges built for the race detector, restarts took over a second, so the
  quota was shown silent, then in order for the one commit that makes the fence, and then fenced: four false `early-reclaim`s. Such a look is now passed over only if the
  edge still holds quota in it, and another within a second shows the same horizon. (A second reader, a model, asked for that bound.)

## Not shown

- Promise 3's 5 ms, in those runs. The machine was shared, at a load of 20 to 200 on 32 cores. The best run had a p99 of 2.9 ms on a cut-off
  edge, and others 5 to 150 ms. A cut-off edge's median was never more than 0.7 ms above its neighbours'.
- At first, separate machines, clock steps and reordered packets. No machines could be had until the end, so `hosts.sh` uses network namespaces and
  loop disks, which share one clock.

## A second reading

Another model, which had written none of the code, reviewed every test that was changed after it failed. It broke the
product on purpose, or judged old records again, to see what each version of a test could catch.

| Change | Finding | Now |
| --- | --- | --- |
| Audit: terms after a wipe | Right, but it stopped checking `already_exists` for an admit whose answer was lost. | Checked again. |
| `limit:rejects-live` | It had no bound in time, despite what is said above. | Ends once the id is restored, or 2 s after the last fault. |
| `limit:late-quota` | It excused pauses and cuts, where the guarantees spoke only of restarts. That hid a fence 21 s late after members were dead for 10 s and then paused for 9. | Narrowed, and the product was fixed: it had counted only from the next election. |
| `limit:four-of-five` | It excused every link. | The region's own link must admit; it took 0.5 s. |
| The second full disk | Added beside the first. | Unchanged. |
| 250 ms after an expiry | The product now needs 65. | 65 plus the skew. All 12 records of the older build fail by it, with 10 to 417 false rejects. Four trials of the newer had none in 70,181, and 3 by live reservations alone. |
| `TestVotersDoNotWaitForALearnersLog` | Old and new both fail without the whole fix. But no test failed when learners reported their logs again. | A second test does. |
| `TestTraffic` | The idle bound was tightened, but the slower pace left room for two more messages an entry. | The old pace, which passes: 704 of 800. |
| Stranded slack, 1/8 to 1/7 | The 1 kbps is the least stock, under a band of an eighth. | An eighth plus 1 kbps. |
| Renewals in the policy's harness | They follow the real edge's rule, at its longest period. The failing seed is kept, and fails without them. | Unchanged. |
| "Beats every rival" | Untrue at 12 edges: over six seeds the policy had 124 false rejects and the token 125. But the new bound let it fall behind both pairwise rivals. | Ahead of those too, and within 1.5 times the token and the floor. |
| Timing a trip | A fix to the product; its test fails on the old code. | Unchanged. |
| `TestUpFollowsApplyAndRetire` | As strict: any answer but that `unavailable` fails it. | Unchanged. |
| `TestBenchPassesThroughEveryFault` tolerates a late backup | Stricter than before, when the judge excused any missing record there. Over 1 s is still `lost`. With backups sent every 400 ms, two simulator tests fail. | Unchanged. |
| The simulator | It assumed seven things that the guarantees did not state. Its checker excused every frozen reservation after any change of plan. | The guarantees state them, and the checker was narrowed. |

## The last run

Commit 1d67309, built from a clean archive. Each check ran once. The change to `backup/shipper.go` in a2f71af came after it.

| | `audit local` | `hosts.sh` |
| --- | --- | --- |
| Exit code | **3** | **0** |
| Load average, on 32 cores | 11 to 46; another job had 9 cores at the start | 33, falling to 13 |
| Calls | 2,365,329 | 1,146,984 |
| Faults | 35 kills, 18 cuts, 14 pauses, 6 slow links, 5 wipes, 3 rollbacks, 3 corruptions, 2 old copies | 7 power losses, 2 partitions, 2 one-way cuts, packet loss, 2 full disks, a stalled one, a wipe |
| 1: overbooked | None; highest fill 99.87% | None; 99.81% |
| 2: lost, ended early or revived | None; 71,880 reads after a crash and 11,921 after a lost disk | None; 22,265 and 1,429 |
| 3: p99 in settled time | **Missed**: 5.6, 6.0, 7.3 and 90.7 ms. Four trials had too slow a disk to judge, and 14 to 191 ms. | 3.6 ms |
| 3: p99 while cut off | 2.8 ms; three cuts not judged, at 8 to 14 ms | 2.8 and 3.3 ms |
| 4: reclaimed early | None in 335 frozen quotas; back 1.0 to 1.3 s after the horizon | None in 49; 1.1 to 1.3 s |
| 5: settled false rejects | 1 of 137,254. That **misses** the target in its own trial, of 17,434. By live reservations alone, 199. | 0 of 36,926; 9 |
| Documented limits | All three, in `outages`: quota 12.2 s late with 228 false rejects; 6.5 s without core links; 41 repeats rejected | None |

In the trials with a p99 of 91 and 191 ms, the load's own delay in sending was 30 and 95 ms at p99.

## One more run, after the change to the shipper

Commit 49a9da3, which includes a2f71af, built from a clean archive. `audit local` ran once, unchanged; `hosts.sh` was not
repeated. The load average on 32 cores was 0.6 at the start and rose to 52. **Exit code 4**: all that was judged held, but
for the documented limits.

- No wrong answer in 2,372,283 calls. The highest fill was 99.94%.
- No false reject in 137,390 settled requests. By live reservations alone there were 31, and the thin link had 5,162.
- Promise 3 was judged only in `quiet`, which runs alone: a p99 of 3.3 ms, and 3.1 ms cut off. The other seven trials had
  10 to 62 ms and were **not judged**, as the disk's own p99 was 3.7 to 11.7 ms. So this does not undo the miss above.
- All three limits showed in `outages`: quota 12.0 s late with 234 false rejects; 6.4 s without core links; 40 repeats rejected.

## A third reading

A model that had written none of the code judged four more changes to tests, by reading only.

| Change | Finding |
| --- | --- |
| The leak check leaves up to 5% in the pool | Sound. Live plus pool must equal the capacity exactly, so one stranded kilobit fails, and 5% is promise 5's margin. It does not show that the last 5% can be granted. |
| A node with both clocks stopped counts ttls from its own time | Justified, and overbooking and early ends are not excused. But it is looser than the guarantee: the excuse lasts while the wall clock is behind, not just until a peer answers. `TestSuspensionIsNoticed` holds the clock alone to that, at 2 s. |
| Refounding when the furthest survivor's roster has lost its majority | Acceptable, as the guarantees state it and the safety checks stay on. But it is weaker: a stall caused by a wrongly stale roster would be rescued, not reported. It also refounds with most real voters intact, which the last comment in `assumptions.go` rules out. |
| `TestGarbageGrowsOnlyUnderLoad`, from 96 to 256 MiB | Sound. It follows a deliberate, documented change of both cap and formula. Its values are exact, the idle cases are unchanged, and it pins the new cap. It checks arithmetic, not memory in use. |

## On separate machines

Machines came only at the end. The author of the core ran this check on them unchanged: nine one-core edges, clients on a tenth machine,
`--scale 3`. The faults were three power losses, an hour's clock step there and back on a running node and on one that was down, 15% loss with
25% reordering, a full disk, and a 14 s partition. No disk was destroyed, and no partition was one-way.

| Commit | Calls | Result |
| --- | --- | --- |
| 49a9da3 | 2.39 million | **Failed:** 10,208 `shortened` and 68 `revived`, by about 107 ms in the examples shown. See [time](time.md). The load ended as the partition began. |
| 202fcb7, with the fix | 1.63 million | No wrong answer, and 0 false rejects of 96,231 settled. Times missed: p99 87 ms, 264 ms while cut off, and a restart of 1.1 s. |

The second run had the same faults and a shorter load, started later so that it covered them all. Its fault times come from the schedule. How far
the steps left the clock off was not measured in it, so the unit test is the firmer evidence for the fix. Its first admit after the heal came at
3.9 s, from edges that had been reclaimed; the check did not flag that, and we did not look into it. Nor did we find the cause of the slow answers.

`audit local` was then repeated once on 202fcb7, the last change to the product, also by the author of the core: exit 3. Every answer was right. It
counted 12 false rejects in 137,241 settled requests, over the limit in two trials. The p99 was 3.0 ms in `quiet`, 8, 33 and 739 ms in the three other
trials that were judged, and 10 to 677 ms in the four that were not.

## The stalls were the audit's own

The records of that run still existed, and settled it without a new one.

- In `outages` and `random-2` the load *sent* its requests up to 870 and 880 ms late, to all nine edges at once. No sync beside the data took over 60 ms.
- Each stall began within 0.2 s of the moment at which another trial ended, and hit the other trials that were running too.
- All trials shared one process, and an ending trial joins its 290,000 calls into one slice. Timed in a copy, that took 169 and 851 ms. The likely
  mechanism, which we did not trace, is that the copy cannot be preempted and the collector waits for it.
- All 12 false rejects were `QUOTA_ON_ITS_WAY` within a second of a stall's end, when 0.9 s of demand arrived at once. That is not steady demand.
- A second reader noted that the process was not wholly frozen: it still stamped some 3,000 sends a second, but took no answers. And this explains only those two trials. The p99 of 33 ms in `disks`
  and 8 ms in `random-1`, with the load's own delay at 2 ms, was not traced.

So each trial now has its own process. That left a p99 of 13.2 ms in one trial on a RAM disk and four cores, with 3.7 ms of the load's own delay. With the load's collector off it was
4.1 and 1.3 ms: its marking took 50 to 300 ms every second or two. It now collects one second after each repair, which is never settled time. No limit, load, fault or seed changed.

## Closing gaps

The list of what the audit does not check was compared with the promises and the manual, and six things were added: see `stale-vote`, the `votes` and `strains` trials, and
the checks of restored reservations, links and horizons.

- **`stale-vote`.** That an old disk does not vote had been checked only by its effects, which need the lost commits to matter. Now three of five voters are left alone, two behind and one spoilt, and
  any leader among them fails. A build with the survey removed had one after 0.2 s.
- **It found a bug at once**, though not that one: a fence came back 5.7 s late, with 442 false rejects. A reading of the stopwatch that was in the log but uncommitted was dated when it was *applied*, so any
  cut or pause of a steward's majority was added to the wait. The fix after the second reading had covered only entries found on disk. Entries are now dated from their arrival, and the same trial then had no false reject.
- **Reviewing that fix found a worse one**, which no check had seen: the date came from a clock that leaves out pauses, so a replica that had been paused led with a stopwatch that was *fast*. The wall clock still guarded each reclaim.

Clocks, refounding and ended fences are still left to the simulator: a local cluster shares one clock, and the other two rest on an operator's word.

## The runs after the work on speed

Each commit was built from a clean archive and audited once, with its data on the shared disk. The second run followed a change to the clock. `hosts.sh` was not repeated.

| | 5d66cd5 | 967a20a |
| --- | --- | --- |
| Exit code | **3** | **4** |
| Load average, on 32 cores | 28, falling to 17; other jobs used some of its 23 cores | 13 to 22; it had 27 cores |
| Calls | 3,168,227 | 3,169,715 |
| 1 and 2: wrong answers | None; highest fill 99.73%; 140,071 reads after a crash and 13,765 after a lost disk | None; 99.71%; 182,634 and 14,722 |
| 3: p99 in settled time | **Missed** in `outages`: 10.7 ms. Six trials had 2.3 to 4.3 ms. Three were not judged, at 6.9 to 8.7 ms. | 2.3 to 3.8 ms in nine trials. One was not judged, at 7.0 ms. |
| 3: p99 while cut off | 2.0 ms; three cuts not judged, at 2.6 to 5.0 ms | 2.2 to 2.8 ms |
| 4: reclaimed early | None in 392 frozen quotas; back 1.0 to 1.2 s after the horizon | None in 387; 1.0 to 1.3 s |
| 5: settled false rejects | 0 of 173,065 | 0 of 173,057 |
| Documented limits, in `outages` | Quota 12.1 s late with 250 false rejects; 6.4 s without core links; 43 repeats rejected | 12.1 s with 236; 6.3 s; 35 |

In the first run, the slow answers of the first four trials fell in the same seconds on all four clusters, the worst of them beside syncs of 5 to 12 ms. So we infer that the machine was the cause.

The flood in `strains` had 32,011 reserves shed by the first release, on four cores, but one and none in these runs. So they say little of shedding.

**A rolling upgrade** from 7ac18fb to 5d66cd5 ran under this load, with a `max_ttl` of 10 minutes and 17,000 standing reservations: nine clean restarts, a kill of an old and of a new edge half way, and one edge taken back.
There was no wrong answer in 348,742 calls and no false reject in 28,075 settled ones. Each edge admitted again within 0.24 s.

## A last run, by a reader who wrote none of the code

2187759 was built from a clean archive and audited once, unchanged, on 20 cores and the shared disk. The load average rose from 3 to 18, and other jobs ran on other cores. **Exit 3.**

| | 2187759 |
| --- | --- |
| Calls | 3,167,573 |
| 1 and 2: wrong answers | None; highest fill 99.67%; 147,040 reads after a crash and 14,610 after a lost disk |
| 3: p99 in settled time | 2.4 ms in `quiet`. **Missed** in `random-2`: 5.2 ms. Eight trials were not judged, at 4.6 to 8.9 ms, since the disk's own p99 was 2.8 to 4.9 ms. |
| 3: p99 while cut off | **Missed** in `quiet`: 5.5 ms. Three cuts were not judged, at 3.0 to 6.6 ms. |
| 4: reclaimed early | None in 389 frozen quotas; back 1.0 to 1.2 s after the horizon |
| 5: settled false rejects | 0 of 173,049; 12 counting only what was live; 6,426 on the thin link, which is exempt |
| Documented limits, in `outages` | Quota 12.1 s late with 227 false rejects; 6.3 s without core links; 39 repeats rejected |

So this run does not show promise 3. The two misses were not traced. The audit has a check for each promise, but makes no clock fault, refounding or ended fence, and its kills drop no
unsynced write. It therefore exercises none of the last three fixes.

**The simulator then failed one of 44,000 fresh seeds**, counted from 5000000000. In seed 5000018143 a refounded ledger offered 17,738 kbps of a link that had 17,071 free (`early-reclaim`).
The seed stops there, so no overbooking was seen, but nothing would have prevented it.

- An edge freed an expired reservation of 11,666 kbps, returned quota, and crashed. Replay brought the entry back, as it does until expiry has caught up.
- With no fresh sample from a peer, the allowance after expiry was 250 ms, and the entry was only 175 ms past. So `caughtUpOnExpiry` held, and the edge claimed that bandwidth again.
- The claim came off the fence that covered two edges which had lost their records or had yet to report. The first release has the same condition.

A trial fix makes the claim also wait for all that had expired by the replayed watermark. In a copy, that seed, the core's and the simulator's tests and 10,000 further seeds pass with it. It was not in the audited build.

**The reading** found no bug in the two clock fixes or in 2187759, whose seed fails without it and passes with it. Each clock test fails without its fix.

- The clock's tests still pass without the `maxSlip` bound, or without the reset of `told`. The comment on `overtaken`, that trusted times never run ahead, has not been true since 5d66cd5.
- `TestGarbageAllowance` is **weaker** than the test it replaced. It passes without the floor on the live heap, with the square term four times larger, and with `busy` halved. The old test had cases for an empty heap and for the square.
- The changed tests of placement, the audit's history and batches are as strict as before.
- The new lines of the guarantees match the code, but for one detail: a peer's answer does not reveal a freeze shorter than the 200 ms tolerance.

**That fix is now applied**, as 8409525. A second reading found no way for it to overbook a link or to stall an edge for good. It only delays a claim, and quota is returned only once a
synced watermark covers the expiries behind it. The clock starts at that watermark and new reservations expire after it, so the added wait ends with the usual allowance and backlog. The commit adds no test.
8409525 was built from a clean archive and audited once, unchanged, on 26 cores. **Exit 4.** There was no wrong answer in 3,168,421 calls, and the highest fill was 99.93%. There was no false reject in 173,207 settled
requests (12 counting only what was live; 6,562 on the exempt thin link). The settled p99 was 2.6 to 4.6 ms in eight trials, and 2.5 to 3.9 ms while cut off. Two trials were **not judged**, since the disk's own p99
was over 2.5 ms: `strains` at 5.2 ms and `random-1` at 3.7 ms. The misses were the three documented limits: quota 12.1 s late with 233 false rejects, 6.4 s without core links, and 40 repeats rejected.
The audit refounds nothing, so this run does not exercise the fix.

## An operator's commands

A model that wrote none of the product listed the promises of the README and the manual afresh. The check left out refounding, ending a fence, every change of plan but a lower capacity, retirement,
and the order within a batch. Five trials now cover those. The older trials' limits, timing, load and seeds are unchanged, and the new judge prints the same as the old on ten earlier records.
What is still left out is listed in [the audit's README](../verify/audit/README.md#the-checks).

- **An ended fence is a Release that the operator sends.** The judge adds one to each old id, sent as the command starts and answered as it returns. The checks of revival and overbooking then apply unchanged.
- **A reservation counts on the links that it shows**, not those of its path, so one link's old and new users add up through any changes.

On 791aa89 the five trials found no wrong answer in 1.38 million calls. To see that they can, four bugs were planted in it, one at a time:

| Planted | Found |
| --- | --- |
| A refounded steward takes the word of an edge that lost its disk | `refounds`: 4 `early-reclaim` |
| The end of a fence is not logged | `fences`: 230 `revived` and 130 `stale-answer` |
| Ending one fence ends all | `fences`: `overbooked` and `early-reclaim` |
| Extend is granted on a link that left the path | `plans`: `slow-plan` |

Three mistakes in the check:

- A first draft stopped counting time as settled once a dead edge's quota was due back. No test noticed; judging old records again did, by 11,000 fewer requests in `outages`. A test now holds that.
- `ruins` destroys a refounded steward inside its fence, and the judge still wanted quota to move 12 s after the first refounding. It now times the later one. Another model checked that change.
- One Get was reported as a restored reservation that was not marked. It had been sent before the kill, and read 250 ms later by a starved client, 107 ms before the new process opened its folder. So the old process had answered.
  An unmarked answer is now held against the new process only if the call was sent after the kill. Another model checked that too.

## The edges or the machine

Earlier misses of 5 ms were not traced, since the record had only a sync probe with no times. It also ran inside the load's process, so it counted that process's waits for a core as the disk's.
The probe still decides what is judged. Beside it there is now a control: the same open loop into another process that makes one synced write and answers. On three cores, the probe's p99 was 19 to 32 ms where the control's write alone took 5 to 11.

## Runs while the next release was written

All had three cores of a busy machine, so no p99 was judged. Each ran once.

| Commit | Trials | Calls | Exit | Found |
| --- | --- | --- | --- | --- |
| 156d043 | All | 4,589,382 | 3 | No wrong answer. In `fences`, every edge took 2.2 s to be killed and back, and another's fence ended 2.5 s past its horizon. That is `limit:late-quota`, but 6 of its 19 false rejects fell outside what the judge excuses. |
| 4fe7859 | Seed 2: nine random, `votes` and the new five | 4,402,671 | **1** | Only the judge's third mistake above. No settled false reject outside the documented limits. |
| 03a5314 | All | 4,545,724 | 3 | No wrong answer. After all nine woke from a pause, the first admit took 6.2 s and 3,523 settled tries failed; the control was 3 to 4 s late in those seconds too. One false reject in `random-2`. |

**A rolling upgrade** from 791aa89 to e988cd2 ran under half the load, in network namespaces with TLS: eleven restarts by SIGTERM, one of them back to the old release, and in the mixed cluster kills of one and of all, a partition, and a wipe of an old and of a new edge.
There was no wrong answer in 443,510 calls, and no false reject in 32,964 settled ones.

## A reading of the tests changed since 791aa89

| Change | Finding |
| --- | --- |
| The simulator's new mix of faults | **Weaker in one place.** `TestAFreedReservationIsNotClaimedAgain` pins a seed, which now tells another story. With the fix of 8409525 undone, the core's and the simulator's tests all passed. A script has replaced the seed, and fails without that fix. |
| A rolled-back voter must also be a minority of the members that its old disk knows | A failing seed was answered by a narrower assumption, not by a fix. The guarantees state it, and the two survivors cannot tell that case from one lost disk. But the promise is weaker than before. |
| The excuse for frozen clocks | Narrower: a slow wall clock no longer excuses a freeze that it shows. In one way **looser**, by up to 50 ms: an answer from a fast clock now counts at its true age, as the guarantee says. |
| The simulated operator retires no edge that a refounded steward waits for | It follows a fix to `retire`, and leaves out only what that command now refuses. A unit test holds the command to it. |
| The rivals | Stricter: the policy must now beat the token and the floor. |
| `TestGarbageAllowance`, 36 to 54 MiB | As strict. The formula went from a square to a cube, and the value is exact. |
| A gRPC message flagged as compressed gives status 13, not 12 | As strict, and gRPC asks for 13 where the call names no compression. The case for gzip still wants 12. |
| The replicas' random faults | Two kinds were added, and the assertions are the same. Each older kind is a seventh rarer. |
| `TestFormat1OpensWhole` wants `data_loss` for a released id after a wipe | Changed after it failed, but as strict: it follows a fix, and without the restored record the Reserve would be admitted. |
| The rest | Added cases, or calls renamed. |

## On separate machines, again

1f44336 ran once on nine one-core machines, with the load at `--scale 0.5` on a tenth, also of one core. The author of the plan of faults had written none of the product, and another model started it. Fault times were logged on the client, to within a second.
The faults were power losses of five edges in turn and of all nine; a region and an edge partitioned; a one-way partition in each direction; 15% loss with 25% reordering on three voters; a clock 8 s ahead on the leader while a dead edge's quota was frozen,
an hour ahead on a cut-off edge, and an hour behind at a restart; and an emptied disk. **Exit 3.**

- No wrong answer in 672,844 calls. The highest fill was 99.25%, and quota was back 1.0 to 1.2 s after its horizon.
- No false reject in 36,943 settled requests. That allows 100 ms of skew after each expiry; by live reservations alone there were 736.
- **Promise 3 was missed:** a p99 of 196 ms, and 122 and 363 ms while cut off. The client's machine was at 100% and one edge's at 94%, and the load's own delay in sending was 44 ms at p99. No control ran there, so the rest is not traced.
- **The full disk proved nothing.** It had no room left, but the edge logged no failed write in those 18 s. In the rehearsal, on a RAM disk, writes did fail, and no answer was wrong.

## The last run of this release

84510d3 was built from a clean archive and audited once, on 18 cores and the shared disk. The machine was not quiet: simulations ran on other cores, a benchmark was still ending on one of these at the start,
and the load average went from 17 to about 40. **Exit 4.** Only tests and documents changed between it and 376d4e0.

| | 84510d3 |
| --- | --- |
| Calls | 4,561,614 in 15 trials |
| 1 and 2: wrong answers | None; highest fill 99.64%; 106,365 reads after a crash and 19,916 after a lost disk |
| 3: p99 in settled time | 4.2 ms in `retirements`. The other 14 were **not judged**, at 8.0 to 31 ms, as the probe's p99 was 4.4 to 16 ms. The control had 6.5 to 23 ms in them. |
| 3: p99 while cut off | Four cuts, **none judged**, at 3.9 to 19 ms. The control had 3.4 to 14 ms. |
| 4: reclaimed early | None in 501 frozen quotas; back 1.1 to 1.3 s after the horizon |
| 5: settled false rejects | 0 of 244,953; 22 counting only what was live |
| Documented limits, in `outages` | 6.4 s without core links; 39 repeats rejected. No quota was late. |

So this run says little of promise 3. In every trial that was not judged, a bare synced write missed 5 ms too. But the edges' p99 was 1.2 to 1.7 times the control's, and over 5 ms even in the tenths of a second when the control was not, so the machine may not be all of it.
The slow waking from a pause on 03a5314 did not recur.

To see whether the product had become slower, `quiet` was then played on 791aa89 and 84510d3 at the same time, on nine cores each, and again with the cores swapped. The p99 was 5.6 and 5.7 ms, and then 17 and 14 ms, with the same medians and CPU time.
