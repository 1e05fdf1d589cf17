# Checking the fixes of losses

This is the check that followed the first fixes after 0.9.0, those of losses, overbookings and crashes. The product's code last changed at 66d16425.

## What the fixes cost

One edge ran on one core of a quiet machine, five times by turns with 0.9.0, at 2a0dda2a. The command was `edge -core 3 -clients 4 -live 50000 -window 2s -rates 6000,25000 top`. Each cell is the median p99 in ms, with its range.

| Reserves a second | Disk | 0.9.0 | Now |
| --- | --- | --- | --- |
| 6,000 | Not trusted | 3.1 (2.2 to 4.6) | 3.3 (2.6 to 4.1) |
| 25,000 | Not trusted | 5.1 (4.6 to 5.8) | 5.7 (4.3 to 6.2) |
| 6,000 | Trusted | 4.0 (3.4 to 4.3) | 3.4 (2.7 to 4.6) |
| 25,000 | Trusted | 6.7 (5.6 to 7.9) | 6.1 (5.0 to 6.8) |

Every median lies within the other's range, or 0.02 ms from it. So a change of a tenth would not show here.

At f00dfc6f, simulated `kickoff` and `longtail` with 400 edges sent within 1.1% as many messages a request as 0.9.0 did, with either setting of `trust_disk`. That run cut the false rejects off its output, so [the entry on the room for moved traffic](room-for-moved-traffic.md) has the only such figures. Nobody has timed a paired edge, a lone edge that ships, or the guard of a call.

## The scripts

These ran on ff8d4eb8, beside other work.

- Of the 120 scripts that showed bugs in 0.9.0, 57 hold. They include all of those for losses, overbookings and crashes. Sixty-two still show [listed bugs](../docs/known-issues.md). One proves nothing, since it rolls from 0.8.0, which this release does not meet.
- Of the 315 older scripts that held, one failed: `replacement-never-takes-over`. The first guess was a regression, but on crowded cores 0.9.0 failed it too, in 2 runs of 20. The old machine had come to lead its own home steward. That is now a listed bug with a story.

## Chaos

Six of 10,000 fresh seeds failed. [Rare seeds](rare-seeds.md#the-sweep-after-the-fixes-of-losses) has their causes.

## The audit

Twenty-three of its 78 trials ran on ff8d4eb8 with `--seed 2701`, in two lanes of crowded cores, so all missed a target of time. Twenty-two had no wrong answer.

`alone-boxes` reported one `revived` and 221 `shortened`. Its examples were 26 ms and 54 ms out, at an edge that had just rebooted and gone on alone. A bare synced write then took 1.4 s at p99, and [a measured downtime falls short by a round trip](../docs/concepts/time.md#after-a-reboot), which would explain both. That was argued, and not shown. The same seed had no wrong answer on quiet cores, at 66d16425.

There `alone-boxes` and `alone` had a p99 of 12 ms while the edge answered alone, and `takeovers` one of 6 ms. In `alone-boxes`, 24 of the 37 slow answers came while a bare write was slow too. The rest is not explained, and 0.9.0 was not run beside it.

## What the testers showed about fixing

Each group of fixes had a tester, and seven of the eight who came straight after a fixer found something more. Many of those finds were regressions, such as a batch whose operations changed their order, a declared half that fenced its sound leader, and five in the clients. Chaos had found few of them. Reading the change beside a neighbouring feature found most.

The testers' own fixes had less: about ten minutes for those of batches, events and clocks, and none for the last ones in the clients and the Kamailio example.
