# The audit of the release with steward machines

A model that had written none of the product or of the check ran each of these once. No limit, seed or workload was changed.

| | One machine | Separate machines, long ttls | Separate machines, short ttls |
| --- | --- | --- | --- |
| Commit | 53a4218 | f2e9653 | f2e9653 |
| Trials | 43 | One of 130 s | One of 70 s |
| Calls | 11,644,528 | 790,018 | 405,615 |
| **Exit code** | **1** | **3** | **3** |
| Overbooked, lost or stale | None | None | None |
| Highest fill | 99.93% | 88.84%, with a class limit of 90% | 98.62% |
| Early reclaims | **One reported**, in 1,203 frozen quotas | None in 41 | None in 12 |
| Settled false rejects | 0 of 619,852 | **5 of 56,388** | 0 of 22,488 |
| The same, counting only what was live | 353 | 349 | 184 |
| p99 in settled time | 2.8 ms in `quiet` | **22.4 ms** | **108.5 ms** |
| p99 while cut off | 2.6 ms in `quiet` | **14.2 ms** | **196.7 ms** |

## One machine

`audit local --parallel 6` took eight minutes on an otherwise idle machine with 32 cores. Forty trials had no violation.

Only `quiet` judged promise 3. With six trials on one disk, its own p99 was 3.4 to 10.7 ms, so the other 42 were **not judged**.
Their settled p99 was 7.5 to 19.7 ms, and that of their four lone cuts 6.4 to 12.9 ms.

| Trial | Miss |
| --- | --- |
| `latecomers` | `early-reclaim`, which caused the exit code. See below. |
| `machines` | `slow-refill`, over 425 ms: 471, 501 and 546 ms after a steward machine was paused, and 468 and 833 ms after it was cut off. |
| `repeats` | `slow-refill`: 519, 542 and 565 ms after a pause. |
| `outages` | The documented `limit:late-quota`: 12.2 s past a horizon, with 251 false rejects meanwhile. |
| `trusted`, `blackouts` | The documented `limit:rejects-live`: 38 and 2 repeats. |

The limit on refills is 300 ms and 125 ms for the baton. Since f44ed02 the guarantees give 300 ms only for a process that dies, which held, with gaps of at most 289 ms.
They give about half a second for a silent machine, and the check was not told. Seven of the eight gaps would fit 500 ms and the baton's share. **The 833 ms would not**, and is [traced below](#the-gap-of-833-ms).

### The reclaim in `latecomers`

north-3 has a trusted disk. It lost power, and started again after `core-s1` had been refounded. The link `baton-north`, of 1,000 Mbps, belongs to `north-s1`, which was not refounded.

| Second | What happened |
| --- | --- |
| 9.368 | north-3 admits `baton-north-63`, of 600 Mbps, until 12.366. The steward shows 920 Mbps of quota for it. |
| 9.43 | It loses power. |
| 15.586 | It opens its log with the proof `trusted-disk`, and at 15.618 adopts the plan with the refounding. |
| 15.677 | `north-s1` has a leader again. The horizon of the later fence shows that it checked the new run in at 15.68. |
| 15.725 | **north-3 admits `baton-north-65`, of 600 Mbps.** |
| 15.732 | It logs that a refounded steward cannot confirm its proof, and is in doubt. |
| 15.946 | `north-s1` shows a fence of 907 Mbps for it, which covers that admit and stands until the operator ends it. |

The "others" of the verdict are thus north-3 itself. It spent its own quota after it had reported, on a disk that had lost nothing, and nothing else was live on the link.
The guarantees allow an admit once a backup and *the path's* stewards have answered. So we hold the trial to be wrong: it records the reboot as a `disk-loss`, which dates the doubt from the start of the process.
The guarantees invited that reading, as they did not say until d708d56 that such a run is in doubt only once it hears from the refounded steward. The backup's answer is not in the logs.

A second reading of the record agreed, and the rule was changed afterwards. The table above gives the run's own verdict. What an edge admits before it first shows doubt may now count as its old quota,
which must then stay fenced. That holds only for a reboot on a trusted disk that missed a refounding, on the links of other stewards, and if the doubt shows within 2 s.
Any use by another edge, any later use by this one, and any use of a refounded steward's links is still a violation. The tests have eleven such wrong records beside the right one.
Doubt is seen by polling, here at 15.882, so a wrong admit by that edge in the 150 ms before would pass unless it overbooked the link or others used the fence.

Judged again, the saved record has no violation, and every figure is the same. Alone it exits 3, as its latency is not judged. The trial was not run again.
The verdicts on `refounds`, `unknowns`, `trusted` and `blackouts` are unchanged.

### The gap of 833 ms

It was not the election, which took 0.15 s. It came three transfers later on `baton-core-2`, of 1,000 Mbps, and the edge turned requests away while the steward had room.

| Second | What happened |
| --- | --- |
| 19.25 | The leader, steward-1, is cut off. |
| 19.404 | steward-5 leads, and no other election follows until 24.46. The baton passes at 19.435, 19.567 and 19.698. |
| 19.723 | south-1 asks for 600 Mbps, and is rightly rejected with `LINK_FULL`. It holds 320 Mbps. |
| 19.801 | west-2 has released the baton. By 19.878 its quota is back, and the pool has 663 Mbps. |
| Until 20.505 | **south-1 answers `LINK_FULL` every 25 ms on an empty link.** The leader answers five status calls in under 4 ms each, and shows the same quotas. |
| 20.531 | south-1 admits. |

The same happened on its next turn, for 414 ms, and to north-1 on `baton-core-1`, which is the gap of 468 ms. No bare synced write took over 20 ms meanwhile.
The six gaps after a pause also began once the new leader led, and hold 17 to 20 answers of `LINK_FULL` each. So none of the eight is the time of an election, which took under 0.2 s each time.

The logs do not show why. The code suggests that an edge which was refused waits a multiple of its measured refill time before it asks again (`turns.plead` in `internal/core/policy`), and that a refill
which spans an election inflates that time. That was not tested. It costs time and no safety, and the limit was left as it is, so `machines` and `repeats` can miss it again.

### A second reading of the new rule

Its first version was not as strict. It excused a call by when that was first sent, while the fence counted only what was live when the doubt showed, so a call in between counted as neither.
A second reader built four wrong records that passed. Only what was answered before the doubt showed is now excused, those records are tests, and the saved records get the same verdicts.

## Separate machines

Nine one-core virtual machines ran the edges, in three regions 10 ms apart. The load ran at full scale on a tenth with four cores, at least 2 ms away.
A power loss dropped unsynced writes, and the boot mark was then removed. Fault times are good to 0.1 s. The edges hosted the stewards, since `audit topology` has no option for steward machines.

| Load | Faults | First admit after the repair |
| --- | --- | --- |
| `--max-ttl 10m --lease 1m --rich`, with two regions' disks trusted | A leader loses power. | 0.30 s |
| | An edge loses power while it is cut off. | About 0.6 s after the heal |
| | A region is cut off for 10 s, and admits 579 of 579 on a link with room. | 0.07 s |
| | A region is paused for 5 s. | 0.35 s |
| | An edge stops, and starts on a copy of its folder. Another starts on an empty one. Neither changed machines, and nothing was fenced. | 0.36 and 0.89 s |
| | An untrusted disk loses power, and its restored reservations are kept. | 0.53 s |
| | All nine lose power, and the untrusted region's are kept. | 0.97 s |
| The default ttls, with every disk trusted | A region is cut off, an edge loses power, and an edge is paused, each for 14 s. Their quota was back 1.2 to 1.3 s after its horizon. | 0.37 to 0.48 s |

- **Promise 3 was missed** in both loads, with medians of 4.2 and 4.3 ms that include the network. At the end the median machine was 73% busy and one edge's 99%, tunnels included.
  The load's own delay in sending was 4.1 and 2.8 ms at p99. No disk probe or control ran there, so the tail is not traced.
- The five false rejects all came in the load's fourth second, before any fault: three `QUOTA_ON_ITS_WAY` and two second choices. The check allows 2 s to settle, where promise 5 allows 15 s.

## What neither run covers

Besides the list in the [check's README](../verify/audit/README.md#the-checks):

- Steward machines under a real power loss or partition, a real reboot, and a move to another machine.
- Promise 3 beyond one trial with one cut of 3 s, for any call but a first Reserve, or above 1,080 new ids a second on nine edges.
- Promise 5 on thin links. A reservation counts for it until 65 ms and the skew after its expiry, and the skew is 100 ms on separate machines.
- Horizons and leaders, other than as the product reports them.
- This release's fixes for clocks, for two machines that found one steward, for proxies and for the Go client's sessions.

## A second reading of the limits on chaos

The counts are from 2,000 fresh seeds of f2e9653, all of which passed, with each rule's old and new answers compared. None of these changes touches the checker or a time limit.

| Change | Did f8b4096 have the limit? | Effect |
| --- | --- | --- |
| A founder with no entries does not keep the newest plan (99a34bd) | Yes: a topology that was only on lost disks is not covered. | It changed none of 4,144 answers. |
| Nothing is cloned or put back while the plan has one host (99a34bd) | In part. It excluded a steward that *has* one member, and promised safety with two or more. One that is shrinking to a lone steward machine is new, and the guarantees do not name it. | **Wider than its reason.** It barred 13 of 8,252 faults, all on nodes other than that host, in stewards of two to six voters. Testing for `m` being the host would be enough for the seed's cause. |
| `outvoted` counts learners too (99a38f7) | In substance: two members cloned at once. Neither release's guarantees say that a learner is a member. | It barred 39 of 19,807 cases that the old rule allowed. The old rule still applies. |
| A superseded edge is restarted within 4 s once the faults are over (f2e9653) | It is no limit on the promises. Every other stopped node is started at once then. | As strict. It shortened none of 348 waits. |

## A later run, at 6ce2a44

`audit local --parallel 6` ran once, with no limit, seed or workload changed: 43 trials, 11,661,801 calls and **exit code 1**, for one `stale-answer`.
Nothing was overbooked, lost or reclaimed early, and the highest fill was 99.87%. Twenty-seven trials had no miss.

In `quiet` the p99 was **3.1 ms settled and 3.1 ms cut off**, with no false reject in 22,177. From 75 s in, after `quiet`, a sweep at the lowest priority shared the machine, and the five-minute load average was 114 at the end.
The other 42 trials were **not judged** for promise 3: the disk's own p99 was 16 to 47 ms, and their settled p99 23 to 152 ms. That load may explain the slow refills and false rejects, but no control was run.

| Trial | Miss |
| --- | --- |
| `trusted` | **`stale-answer`**, once. See below. |
| `machines` | `slow-refill`, over 425 ms: 480, 531 and 660 ms after a kill, 662, 810 and 1,005 ms after a pause, 475 and 1,027 ms after a cut, and 650, 691 and 957 ms after a wipe. |
| `repeats` | `slow-refill`, over 425 ms: 669, 810 and 829 ms after a pause. |
| `machine-votes` | `slow-refill`, over 425 ms: 1,154 ms after a snapshot. |
| `pauses`, `trusted` | `slow-refill`, over 1 s: 1,079 ms after a pause, and 1,036 and 1,229 ms after a power loss. |
| `moves` | `false-rejects`: 9 of 13,697, all `LINK_FULL` on `tight`. |
| Eleven others | `false-rejects`, all `QUOTA_ON_ITS_WAY` on `tight`: `features` 3 of 15,042, `retirements` 2 of 15,711, `machines` 2 of 21,477, `machine-votes` 2 of 32,170, and one each in `strains` (of 15,826), `refounds` (15,156), `storm-1` (21,956), `fences` (15,742), `snapshots` (13,960), `latecomers` (5,000) and `trio` (6,849). |
| `outages` | The documented `limit:late-quota`: 12.2 s past a horizon, with 222 false rejects meanwhile. |
| `trusted` | The documented `limit:rejects-live`: 35 repeats. |

Over all trials, 25 of 632,164 settled requests were falsely rejected. That is 40 in a million, where the limit is 10, and 3,307 counting only what was live.
The gaps after a kill, and those of a second, are also beyond what the guarantees say of steward machines.

### The stale answer in `trusted`

| Second | What happened to `r5893` on west-2 |
| --- | --- |
| 49.663 | Its first Reserve is rejected with `LINK_FULL`. |
| 49.83 | A snapshot is taken of the trusted disk. |
| 50.532 | Its second Reserve is admitted, until 56.260. A List and a Get show it. |
| 52.42 | west-2 is cut off until 54.74. At 52.51 it reboots on the snapshot. |
| 53.375 | **A repeat of the Reserve is rejected with `CATCHING_UP`.** |
| 55.384 | Its Release succeeds, after five tries that were unavailable. |

We read this as a 36th case of `limit:rejects-live`, which the check filed wrongly. `checkDenial` asks `rolledBackPast` whether the snapshot came before the id's *first call*, and here that was a rejection, which took nothing.
The admit came after the snapshot, so the old disk never saw it. `r5915`, admitted at 49.875 on its first try, got the same answer from the same edge at 53.037 and counts as the documented limit.
This comes from reading the rule. It was not changed, the record was not judged again, and the run's verdict stands. Without this answer the run would still miss its targets.

### The rule behind that exit code

The documented limit is about a snapshot from before the admit, and the rule compared it with the id's first call, which here was a rejection. It now uses the first Reserve that may have been admitted, or an earlier answer that showed the id live, which a second reader found to be needed.
With that, the saved record of `trusted` has 36 of `limit:rejects-live` and no wrong answer. The misses of time stand, so the run would exit with 3. No trial was run again.

Sharing the machine with a sweep was a mistake, made to save time. It leaves this run unable to say whether the slow refills and the false rejects are the product's.
