# The first check of 0.9.0

This follows the fixes of the known bugs, and outages. It comes before any work on speed.

## What the fixes cost

The stadium ran three times on each build, by turns, on a quiet 32-core AMD EPYC virtual machine whose nodes share one disk. Every run is shown, in order. The host took CPU away during the first pair.

| `bench --scenario stadium`, 12 edges | 6ead4b46 | 3770be67 |
| --- | --- | --- |
| p50 of the fleet, ms | 3.39, 2.43, 2.64 | 2.72, 2.51, 2.56 |
| p99 | **10.75**, 4.86, **5.28** | **5.38**, **5.05**, 4.96 |
| Edges over 5 ms | 12, 1, 2 | 8, 2, 1 |
| CPU of the whole run, s | 154, 148, 152 | 158, 149, 150 |
| Messages to and from backups, a request | 1.36, 1.50, 1.47 | 1.45, 1.49, 1.48 |

So the fixes together cost nothing that three runs can show, and the 5 ms is still missed. Each fix's own entry has its price in false rejects.

## False rejects in the simulator

Each cell has the false rejects a million of `headroom sim --scenario NAME --edges 48`, for the seeds 41, 42 and 43. Nothing was tuned on those.

| Scenario | 6ead4b46 | 2cb07e53 |
| --- | --- | --- |
| `evening` | 834, 0, 3,780 | 777, 0, 3,804 |
| `kickoff` | 1,281, 44, 3,450 | 1,303, 59, 2,807 |
| `backbone` | 692, 51, 23 | 545, 62, 23 |
| `rings` | 7, 1,533, 2,150 | 7, 1,600, 2,150 |
| `longtail` | 1,055, 17, 3,443 | 1,008, 6, 3,371 |
| `calls` | 126, 384, 2,017 | 137, 396, 2,099 |
| `faults` | 7,613, 6,326, 3,916 | 886, 3,672, 2,567 |

The calm scenarios are as they were. With faults there are 34% to 88% fewer.

## The audit

The first whole run was of e8f21561, on a disk and beside other work. The disk's own p99 reached 70 ms, so 57 of the 61 trials had false rejects, and few times could be judged. Two trials failed in other ways.

**`night` reported hundreds of wrong moves and events, and the script was at fault.** It planned an outage of 18 s, played some alarms, and only then added a second outage that was to outlast the first.
On that disk the alarms took longer than 18 s. The cluster rightly took the circuit back at 33.0 s, while the script still expected the detour.
The first correction added the second outage before the alarms. A second reader found that less strict, since an alarm or an `apply` that dropped the planned outage would then go unseen. So the order is as it was, and the planned outage lasts 30 s.
A third reader found that as strict as before, but nothing checked that 30 s had been enough. The script now fails by name if it falls behind.

**`comebacks` lacks the evidence that it exists for, and the product is at fault.** It wants to see a neighbour fill a link beside restored reservations that nobody renews.
But the audit's load also lists every edge, and [a listing that confirms a reservation takes its room](room-after-a-break.md#reads). All 45 were confirmed, and the neighbour's first request got `LINK_FULL`.
The trial had its evidence when it was written. It probably lost that when restored reservations were lent quota sooner, so that a caller who renews only once keeps its session. That was not bisected.

It would pass if its load stopped listing, which would only hide the bug. So the trial stayed as it was, and the audit exited with 1 until a read stopped taking room.

The second whole run was of 8ef1749d, in memory, and beside the chaos sweep at a load of over 100. So every trial missed 5 ms, 15 had false rejects, and seven had answers that took over a second. `comebacks` failed as before.
`night` again reported wrong moves. The stewards' leaders kept changing, and the webhook answered one alarm's end with 503. The script did not send again, as Alertmanager would, so the cluster rightly kept that circuit down. It does now.
Run by itself on the same build, `night` had only right answers, and a p99 of 5.8 ms. No other trial had a wrong answer in either run.

Once reads took no room, 21 trials with breaks ran again, three at a time on four cores, so that answers took up to seconds. They found two faults of the audit.
Its new rule for reads left out a damaged log, which can be a break too. And `follows` took a steward's books for those of the moment when they arrived, although that answer had taken 3 s, and an edge had come back and admitted meanwhile. A slow answer is now held only to what was live since it was asked for.
At that pace `dark-backups` missed a fence that stood for a second, and the neighbour in `comebacks` had not filled the link by the time that the restored reservations expired, so both lacked their evidence. Run by itself, `comebacks` has it.

A run of `upgrade` showed a third. A wiped edge's fence ended on time, and a new leader then listed its new life as silent for a moment. The audit took that horizon for the fence's, and reported both `early-reclaim` and `quota-stuck`.
Once a fence has been shown, a listing without it now counts as its end, so one that comes too soon is still an early reclaim.

A run of `dark-backups` had 37 reads go unanswered in settled time. That was [a fault of the product](bugs/a-neighbours-slow-reply-passed-for-time-gained.md), and the audit stays as it was.

### After the journal, lanes, Ensure and going on alone

The trials ran two at a time on four shared cores, so none met 5 ms. Each call that took over a second or timed out, in the 16 trials where that was looked at, had a stall of the bare process beside it. These were the other findings.

| Trial | It showed | Cause |
| --- | --- | --- |
| `medley` | `wrong-gate`: a live viewer got a 403. | The audit. The gateway had found the edge silent, and since 0.8.0 that is a 403 with `Retry-After`. The audit still looked for a 503. It now counts that 403 as no answer, and a 503 as wrong. |
| `night` | `wrong-move`: two urgent calls were extended where they lay, a second after a reroute. | The audit. Other edges had filled the detour with the lesser class, and the manual allows such an extension. The audit knew it only for `link-down` and the middle class. It now accepts it for 2 s, and only if the edge has found that link full. |
| `latecomers` | `fence end` failed, since a steward had no leader. | The script. It wiped two of that steward's members and put back a third, but counted only the wiped ones when it chose what to refound. |
| `exports` | `unconfirmed`: one repeat was put off, 2.4 s after a lost disk. | The link's leader had changed some 30 ms before, with no fault but the crowding, and the edge's quota there fell by 150 Mbps. The audit is unchanged, and still calls that a violation. |
| `alone` | `revived`, five times. | The load was so starved that its calls took up to 30 s, so it retried ids over a minute after their expiries. The audit counts that minute from the read that first missed the id, which holds only if the load keeps its pace. It is unchanged. |
| `cabinets-1`, `cabinets-2` | In runs that were as starved, and were stopped by hand: the same `revived` and `stale-answer`, and `unbacked` 16 times. | **`unbacked` was not diagnosed**, since the records were overwritten. A deposed leader may have answered, which the audit allows only beside a fault. |

With the cores less crowded, `alone`, both `cabinets` and the mended `latecomers` had only right answers.

### The cases that held on 0.8.0

331 ran on four successive builds: the 314 that held, three of them by their replacements, and the 17 newest. 316 held at the first try.

| The other 15 | Result |
| --- | --- |
| `python-example-outlives-its-reservation` | **A regression.** The example had been rewritten on `Ensure`, and took a fenced edge's `data_loss` for a passing error. It played on after its id's release. It now stops, and the recipe says so. |
| Nine that end a trusted disk's fence within its lease | They hold with `--never-again`. |
| `reroute-revives-dropped-reservations` | It holds once the lease has been waited out. With an untrue `--never-again`, all 500 ended reservations went on, on their path's new link. |
| `one-flipped-bit-discards-sound-admits`, `session-keeps-lost-rate` | Their replacements hold. |
| `events-read-as-gone-after-a-full-disk-is-freed` | Unproven, [as it sometimes is](bugs/what-a-failing-disk-still-costs.md). |
| `late-backup-not-restored` | The runner's time-out stopped its nodes. It holds when it is given its 11 minutes. |

## Tests that passed without their fixes

When reads stopped confirming, eight tests were changed to confirm with a renewal. They all passed, and looked as strict. A second model tester then took out the line of the product that each older test had been written for.

| Test | Without its line | Why, and what it does now |
| --- | --- | --- |
| `AnEventConfirmsWhatWaitedForALimitThatWasLiftedWhileItsEdgeWasDown` | It passed. | Under a fence a listing now blames the link, and so never the limit. The fence now ends first, and the limit alone lacks room. |
| `AnEventTakesBackAListedOverdraftThatEndsBeforeAStewardHasAnswered` | It passed. | The first link now stayed short until the renewal, which came after the other steward's answer. The renewal now comes before the restart. |
| `WhatMovedAfterABreakCarriesOnThroughARestartAndTheEndOfItsFence` | It passed without the checker's allowance for a move. | Its first read came before the order was logged, so the allowance for an earlier confirmation was enough. It now reads later. |

Two excuses were wider than the rule. The audit let an id that was new since the break read as `unconfirmed`, if its admit had gone unanswered.
And the edge's random test let any reservation do so with no event while another had yet to ask. Both now excuse only what was restored. The audit's check of the room beside a fence had no unit case, and has four.

On real processes, 20 films of four hours went through a lost disk, a `link-down`, a power loss and `fence end` with no renewal. None was dropped or stranded, and the neighbour got 62 sessions beside the fence, where 0.8.0 gave it 47.
The Go client, the gate and Rx never read `unconfirmed`. A program that took the 0.8.0 comment at its word, and waited for a read to confirm before it extended, does not keep working, so the changelog gives that step.

## A planted bug that shows sooner

The planted bug "use is declared to a refounded steward" used to be caught as `overbooked`. It is now caught as `over-granted`, at the refounding itself: the edges hold 12.1 Gbps of a link of 10 before any caller has used it.
The script passes without the planted bug, and neither it nor the checker has changed, so only the expected name did.
A second reader agrees that it is as strict: the test still wants one exact name, and the checker stops at the first violation, which is now the earlier one.

## Chaos

Three of 20,000 seeds failed in a sweep of 8ef1749d from seed 230,000,000. One reader looked at each trace.

| Seed | Failure | What the trace shows |
| --- | --- | --- |
| 230012590 | `overdrawn` | A read confirmed a restored reservation, the edge rebooted, and an operator ended its fence. A listing then still showed it as confirmed. The edge's confirmed use equalled its quota, and the rest read as unconfirmed. |
| 230014947 | `stuck` | A steward's only member, n3, made the edge n2 a voter. 5 ms later n2 discarded its replica because "steward machines have taken over", by a roster in which it was still a learner. The pair had no leader at the end. |
| 230016963 | `unbacked-quota` | Every wall clock was stepped 351 ms ahead. An edge then freed a reservation 27 ms before its stated expiry in true time, and 84 ms after its whole ttl had run. |

A second reader turned each into a script, and found the causes.

**The first was a fault of the checker, but not the one that was guessed.** Stopping reads from confirming left the seed failing. The edge had moved the reservation to its path's new links, which takes quota like a renewal and is marked in the log.
After an order to end a fence, the checker let only what a request had admitted or renewed carry on. `restored.pml` lets all that is covered. The checker now also accepts what the incarnation has moved or has shown as confirmed before, and still holds that to the quota.

**The second was a hang in the product.** The operator had removed the steward machine, and the edge had yet to hear. It took the invitation, and then obeyed its old plan, under which no edge may hold a replica.
An edge that was two plans behind could do the same on getting the one between. So an edge now offers a replica only if its plan lets it keep one, and is as new as the leader's, which the invitation names.

**The third was [a lead that the edge forgot](only-stopwatches-free-capacity.md#a-lead-that-was-forgotten).**

## An edge that came back later than before

In the replay of lost disks, one edge first admitted after 73.5 s, where it had taken 48.8 s. Its test then failed for two small requests that were refused for a wholly fenced shared link, and was changed to look at the link that a refusal names. A model tester checked whether that hid a regression from e2184572.

It did not. Of 24 comebacks in 12 seeds, 5 changed by more than a second: three were later (by 4, 9 and 25 s), and two admitted where they had not before the run ended. The fences at the end were 1.4% smaller in all. With a bug planted that bars the uplink for 74 s, the test fails. It passes with 70 s, since the fence explains every refusal until then.

The scenario `faults` does show 10 more false rejects a run, of 855 (20 seeds, standard error 3). The rise begins at 31aeb6d6, since when a start that has no verdict rejects at once. Each run has 21 fewer errors from edges that were down, which the judge does not count, and 21 more of `CATCHING_UP`, which it may. It admits as many as before: 4 fewer of 80,721, with a standard error of 10.
