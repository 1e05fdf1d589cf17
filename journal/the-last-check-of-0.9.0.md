# The last check of 0.9.0

A model tester that had written none of the code brought [the audit](../verify/audit/README.md) up to date, and ran its trials. The audit records what clients send and get back while real nodes fail under load, and judges only that record.
It had never passed whole on a release. Its last run had 29 wrong answers, one false reject, and 61 of 76 trials over 5 ms.

## What is promised, and how it is checked

The audit's [table of checks](../verify/audit/README.md#the-checks) is the list of promises, and ends with what it leaves out. The tester compared it with the guarantees, with the pages of each new feature, and with the list that was made for 0.7.0.
The five promises and the recovery of a node were covered. These were not, or only in part.

| Promise | What the audit lacked | How it is checked now |
| --- | --- | --- |
| A `wait` is kept, and the topology's is skipped only past 95%. | The rule predated the selective wait. A second choice that was taken early was never judged. | Each early answer is held to the fill of its links, as the clients' record gives it. |
| One half of a pair may be lost, and nothing else is. | No takeover met `Ensure`, hints, a trial, an outage or a new certificate. | `pair-night` has them all, under every other check. |
| A pair does not go on alone. | The judge allowed it after 2 s. | Both halves lose power in a cut, and must stay silent until it ends. |
| `Ensure` keeps the latest wish, and is decided like any request. | Its order was judged. It could go unanswered, be rejected beside room or be slow. | It is held to promises 3 and 5, and must be answered. |
| A hint takes nothing. | It was checked, but never beside a takeover or a reboot in a cut. | `pair-night` and `alone-boxes` send hints. |
| A trial changes only a flag. | It was checked, but never across a takeover. | `pair-night` has one. What the gate, Rx and sessions do with advice is left to their own tests. |
| Room is kept for a planned outage. | The same. | Every leader of a pair dies while the room is kept. |
| Room is kept for an edge that has not heard of an outage. | Nothing checked it, since a reservation that may be moving counted on neither route. | Each new admit on the detour must fit beside that edge's traffic. |
| `cert renew` costs nothing. | No standby was renewed. | Each half must get its file, and then lead with it. |
| A trusted edge that reboots in a cut goes on alone, within its lease. | Nothing was judged past the lease. After a clean reboot the judge wanted silence, against the manual, and no trial had one. The rules had no tests. | `alone-boxes` has both. Anything that is confirmed past the lease is a wrong answer. |

Each new rule has records written by hand that just pass and just fail. The rule for detours also caught a build that keeps no room, which put 8.25 Gbps on a link that may hold 7.2. The real build passed every new rule for a right answer at the first try.

## The waits were rightly skipped

All 29 wrong answers were calls that were told at once that quota was on its way, under the topology's `wait`. Only one of that run's records was left, so the six trials were run again.
The seven records had 28 such answers in settled time. **Each was on a link that held 97.3% to 99.1% of its class's limit,** counted from the clients' own calls. So the product kept to its manual, and the rule was out of date.

The new rule excuses only the topology's wait, and only if a link of the route was past 95% within the second for which an edge may go by its steward's word. A call's own wait is held to the old rule.

The selective wait does take back a sentence of 0.8.0's manual, by which the topology's wait was the same as a call's own. A program that follows that manual still works, since it had to handle the same rejection at the end of a wait.
But a caller that never retries now loses some admits between 95% and 100%, and one with options may get a lower one. The changelog named the rejection, and now names the lower option too.

## Most slow answers were the audit's own doing

The five first trials with standbys had a p99 of 28 to 74 ms, where a pair [measures](where-a-paired-answer-waits.md) 2 to 4.5. There were three causes, and none is in the product.

| Cause | How it showed | Change |
| --- | --- | --- |
| Seven trials ran at once, and the seven heaviest came first. | `trusted-sites` alone keeps 6.5 cores busy, so seven such ask for more than 32. A bare synced write in memory had a p99 of 9.5 ms beside them. | The cores are parted into lanes, and a heavy trial takes two. |
| Go's collector takes every idle core, in each load and in the judge. | This is inferred. Slow answers came in single seconds, on all nine edges at once. | Each trial is run and judged on its own lane's cores. |
| The load collected its garbage a second after every repair. | `trusted-sites` made 59 collections, which took 16 s of CPU. | Repairs in quick succession share one. It makes 5, in 2 s. |

No limit, load, fault or seed was changed. Calls through a gateway are still held to 5 ms, which is more than is promised.

## The stall through the gateway

`trusted-sites` had once been `stalled` through a gateway, and that record was gone. My first guess was a gateway that is slow to find the new leader, but in two records no call through one waited longer than a takeover. Two other causes give that verdict.

**The load did not notice that an idle stream had ended.** It read a stream only while it awaited an answer. So after a power loss, the first call on each stream failed, however late it came.
With three tenants and three ways in, a quiet edge's streams can be idle for seconds. One such call, through a gateway, failed 2.1 s after the repair. That is settled time, in which an id's first call counts as a false reject and any other as `stalled`.
The load now reads all the time, and opens a new stream for the next call. This is probably what had been seen.

**A starved machine.** Calls took over a second in one of five runs on a busy machine, and in each of four that ran two at a time on eight cores. In the one that I traced, all nine edges were slow together, with and without a gateway or a standby. The bare write took up to 330 ms.

## What still stands between the audit and a pass

**A whole run cannot exit with 0.** `outages` kills most of a steward's members beside a dead edge, and that edge's quota then returns 12 s late. The guarantees state that limit, and counting the downtime [was tried and undone](where-the-manual-disagreed.md). So the best result is 4.

**Promise 5 is sometimes missed just below 95%.** The record of the false reject in `tenants` was gone too. Its log shows that it came in a second when answers took up to 33 ms, and that trial's full link spends much of its time between 90% and 95%. One in `pair-night` could be traced, and had no stall.
The link was 94.5% full, and had been over 95% within the last 100 ms. A quiet edge admitted 20.75 Mbps, and was asked for 19.75 more after 17 ms, before it had been refilled.
That is the [clump](../docs/concepts/false-rejects.md) that the manual describes, at its smallest, and it is not fixed. More slack for quiet edges must come from busy ones, and there was no time to measure that trade.

The audit allows 10 in a million, but judges each trial by itself, so one in its 20,000 requests fails it. Counting over the whole run would pass these, and also 14 in one trial, so the rule stays.

## The runs before the last

All 78 trials ran once, in three batches, on 5b0e9f78, 1a52ecb1 and 7c5814a3. They had eight cores of a machine whose load average reached 200. **None had a wrong answer, and none lacked its evidence.**

| Trials | What they missed |
| --- | --- |
| Most | 5 ms, which such a machine cannot judge. `quiet` had 2.2 ms. |
| `outages` | The documented limit. |
| `trusted-sites` | One call failed on an idle stream, as above. It was run again after that fix, and missed only 5 ms. |
| `alone-boxes`, `snapshots`, `features`, `dark-cabinets`, `seats` | They had stalls, and some had false rejects or slow restarts. Each had two or three cores, where it needs four, and the bare write's p99 was 31 ms to 1.9 s. The first three were run again with four, and missed only 5 ms. |

**Those runs left open whether the heaviest trials meet 5 ms on a quiet machine.** Three runs on a 32-core virtual machine were meant to show it, but its cores waited for their host, for 60 to 393 s in all.
In the least disturbed, `hints` had 4.6 ms and `trusted-half-disks` 4.5. In the others, `trusted-sites`, `pair-night`, `exports`, `atomics` and `alone-boxes` had 12 to 79 ms.
The best for `trusted-sites` on the busy machine was about 5 to 6 ms. In one such run, calls had 3.8 ms at a lone edge, 4.7 at a pair, and 5.7 at a pair through a gateway. The load's own delay in sending, 1.2 ms at p99 in `quiet`, counts too.

## The last run

These ran on 9d81a7e5, after the last change to the product. Later commits change only documents and add two tests.

**The whole audit exited with 4, which is the best that it can give.** It ran once, with `--parallel 4` on 28 cores of an otherwise idle machine, but for one tester's simulations on four more cores in the first eight minutes. It took 26 minutes.

| Of all 78 trials | Result |
| --- | --- |
| Wrong answers, losses and overbookings | None |
| Settled false rejects, apart from the thin link's | None in 1,204,414 requests |
| The p99 of settled answers | 1.8 to 3.4 ms. The folders were in memory, so this times no real sync. |
| Documented limits | `outages` met the late return of a dead edge's quota, by 12 s. |

So the slow answers of the earlier runs were the crowding's, and the guess that `trusted-sites` would miss 5 ms was wrong: it had 2.0. The rare false reject just below 95% did not come in this run, and is still not fixed.

| Other check | Result |
| --- | --- |
| Fresh chaos seeds | [Two of 30,000 failed](rare-seeds.md), one by a known issue and one by a stated limit. The aim was 50,000, and a seed takes nearly twice the processor time that was planned for. |
| The testers' 331 scripts of earlier bugs | 316 held. One of those reads a page of the manual that has moved, and was given a copy at the old path. The other 15 rely on behaviour that was changed on purpose, and [their replacements](../experiments/cases/README.md) held. One of the 15, `tenant-option-breaks-a-stream`, reports its bug, since its tenant books links that are no path. |
| The folders of every release | All open whole. |
| A rolling upgrade from 0.8.0 and back, under load | It passed. |
| The README's first command, from a clone by a `file://` URL, from the archive, and with the Debian package's program | Each passed. |

An earlier run of those scripts found a regression. `examples/renew.py` had come to need the Python package, so two scripts could not start it. Once it did start, it stayed 4.5 s past its reservation's expiry, trying to release it. It now runs from a clone or an archive as it is, and exits at once.

## What is unfinished

- **The main job's aim is missed.** On [separate one-core machines](the-release-on-separate-machines.md) most edges are over 5 ms, and no run has had more than 500 machines.
- **At [10,000 edges](ten-thousand-edges.md)** the busiest steward machine sends over twice the aim, and an edge's memory grows with the fleet. The leader's float would help, and is only an unsafe patch, which no user can reach.
- **Four things are worse than in 0.8.0, and not mended.** A lesser class can [lose its room while it waits to move](outlooks.md#others-take-the-room-meanwhile). With untrusted disks a burst can [take all the slack](room-after-a-break.md#what-lean-slack-costs-on-a-small-link). Plain false rejects are 1% higher, and some floods slow a quiet tenant more; [neither cause was found](figures-of-0.9.0.md).
- **Chaos's checker was changed eleven times** in the last sweep, each time to allow something that had failed. [A second reader](a-second-reading-of-0.9.0.md) judged those mostly by reading, and one is still looser than it need be. Chaos's operator also still issues a new folder to get out of one known issue.
- **No seed renews a certificate,** and the dashboard has never been loaded in Grafana.
