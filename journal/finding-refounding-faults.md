# Finding the faults of refounding sooner

## The problem

Every sweep of 100,000 seeds had found one to four failures, and most of them needed a refounding. At that rate a passing sweep says little: the next
fault of the kind may simply be ten times rarer. The Spin model left refounding out altogether.

To measure a mix, we put three of the old faults back with the planted-bug overlay, and counted the seeds that fail.

## Why chaos was blind

- **Doubt hides everything.** A refounded steward fences its links whole until every sharer has reported, and one edge in doubt keeps the fence up until the horizon.
  The fault that destroyed a steward wiped or rebooted its members, which are edges too. So the fence nearly always stayed, and no wrong claim could show.
- **A restraint was far too wide.** Once any steward had been destroyed, no older image of any disk could be put back, even one with no replica on it.
- **Other witnesses spoke first.** An old sealed log is refuted by any backup or steward that heard the next run, and chaos refounded one steward at a time.
- **Class limits were checked only against live reservations.** Links were also checked against what edges could spend, which shows a fault at once and needs no luck with the load.

| Mix | Sealed log believed | Kept reservations not claimed | Class limit claimed with its link |
| --- | --- | --- | --- |
| As it was | 2 in 105,000 | 1 in 68,000 | 1 in 100,000 |
| Many refoundings, among the other faults and aimed at one edge | 0 in 500 | 1 in 500 | 0 in 500 |
| Three plots, fewer other faults, and the stricter check of limits | 7 in 400 | 18 in 400 | 13 in 400 |

The second row was the wrong guess that density alone would do. It had 2.5 refoundings in each seed, but also seven starts in doubt.
What worked was to take away faults: a plot now corrupts only the replicas' logs, within one boot, and refounds all of one edge's stewards.
A quarter of all seeds have this mix.

## What was found

| By | The hole | What was done |
| --- | --- | --- |
| Reading, then Spin, then 1 in 6,000 seeds of the second mix | A replaced machine that still runs is the first to report, and lifts the fence over its successor's admits. | The operator attests that replaced machines have been powered off or rebooted. |
| Spin, then 1 in 4,500 seeds once chaos booted replaced machines again | That attestation is not enough on a trusted disk. The rebooted machine has a proof, and only the lost steward knew better. | Every new run that meets a refounded steward is in doubt. |
| 1 in 2,500 seeds of the third mix | One steward had turned its fence into quota for kept reservations, and was refounded before the other had. The edge claimed that quota, and then took the new fence to cover them, so the quota read as slack. | Quota that is set aside is not claimed. |
| The script for that | A refounded steward did not try to lift its fence again when the last other edge reported, so it waited for a renewal. | It tries after each check-in. |

The model cannot show the third, since its fence belongs to one edge, while a refounded steward's is shared by all that it awaits.

## The model

Refounding went into `recovery.pml` and not into a third model, because every fault of it needs the rules of starts. It adds a flag to the log and two fields to the ledger.
Two starts with two stewards and a refounding also pass, at 5.2 million states, which is too slow for every run.

A switch that let a copy be merged after the doubt had ended broke nothing in the model, and was dropped. With one reservation, a restored one that nobody renews does no harm.

## Narrower excuses

| The checker excused | Now |
| --- | --- |
| A denial of any id that was ever released, on an edge that had ever run twice | Only if the incarnation that released it ran beside the one that admitted it |
| `Frozen`, after any wait or for any restored id | Only if the link was off the edge's paths under a plan that the process had meanwhile |
| Any doubt after a lost plan log | Only where a reboot would excuse it |
| Any number of doubts, after one excuse | One new incarnation for each excuse |

None of the four had been hiding a fault of the product. The last gave two false alarms at first. An edge with no paths serves before its incarnation is on disk,
and a disk put back to `init`'s folder begins an incarnation without any doubt.

Three excuses were widened. One plan may loosen a class and lower its link at once, and the new share then applies to the old capacity until the link has drained, as it would after two plans. Doubt after a refounding is excused on a trusted disk too, as the product's rule now says. And a freeze counts as shown only if the wall clock gained
100 ms plus what a node may put down to drift. Once sound clocks could be stepped by exactly 100 ms, a gain of 100.02 ms failed the seed, although the node rightly cannot tell it from drift.

## Slewing

The product reads the wall clock and `CLOCK_MONOTONIC_RAW`, which nothing slews. But it sleeps on Go's timers, which run on `CLOCK_MONOTONIC`, and so ring up to 8% early or late.
The simulator now does the same. It also moves any number of sound clocks within their 50 ms at once, by a step or at chrony's rate, where their errors had been fixed for a whole seed. Neither found a fault.

Sweeping the mix of clocks alone did, once in 3,500 seeds. After a freeze that its wall clock hid, a node heard a reply that was just too close to its own time to dispute it.
The replies from before the freeze then tied in favour of its slow wall clock, which it adopted, and a ttl came out 35 ms shorter than is allowed. A reply now never leads to a wall clock that it disputes.
The first fix looked for the newest sample by its time, and failed where two replies came in one step. The next 9,000 seeds of that mix passed.

## Luck in the tests

Two planted bugs had been caught by luck. A clone that does not silence its original went unseen in 5,000 seeds once the mix had shifted, and a claim of expired use rested on a race of milliseconds.
Both now have scripts, as have two that took over half a minute to find. Likewise two kinds of fault struck only twice in 200 seeds, so one such run in ten would have been refused as empty. The rarest now strikes about ten times.

A replaced machine is booted again only if it holds and founds no replica. One that did would be a member that has gone back, which the other faults draw.

## Rules with no planted bug

| Rule | Why not | What tests it |
| --- | --- | --- |
| The boot id, and telling a physical disk | They are in the host, which the simulator replaces. | The tests of `bootmark` and `machine`, and `NO_BOOT_ID` in the model |
| A panic ends the process | The same. | The daemon's tests |
| An earlier release's log is judged once by its rules | It needs stored folders. | Package `upgrade` |
| An unknown ledger operation stops a replica | One build cannot write one. | The ledger's tests |
| The memory limit | Simulated memory never runs out. | The edge's tests |
| Members are spread over regions | It is placement, which breaks no promise by itself. | The placement's tests |
