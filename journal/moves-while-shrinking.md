# A move while three members shrink to two

## The problem

Chaos seeds 5013006161 and 5005011197 (at e01d531) ended with no leader for a minute. In both, a steward of three had an uncommitted removal in its log, and one of the two who would stay
had started from a closed copy. The traces show a circle:

- The leader commits a removal only once most of those who stay have saved it, so it needs the copy.
- The copy is on trial until a majority without it has answered, in every roster that the log leads through. The coming pair has no such majority.

A first reading took the copy's silence for a lost probe. But both others had answered it, so it had nobody left to ask.

## Options

| Option | Verdict |
| --- | --- |
| Judge the trial by the committed roster alone | The removal may have been committed with an ack that the copy has forgotten. A leaver that never heard of it would then let a pair's two old disks vouch for each other, which [planned moves](planned-moves.md) rules out. |
| Have the leader not wait for a member on trial | The leaver would discard its log, and the pair would still need an operator, with one copy fewer. |
| **Treat the three as the pair that they are becoming** (chosen) | The product already does. The copy says that it waits, and `attest` ends that, as a scripted test now shows. |

The first two were judged by reading, and not built. The fault was the simulated operator's, which steps in for a pair with a copied member, but counted two sound members of three here and did nothing.
It now treats both alike. It refounds rather than attests, since its copies may be old.

For a copy that really is old, `status` named only `attest`, here as for a pair, [until a later fix](bugs/status-advises-attesting-an-old-copy.md).

Seed 5005009852 had the same symptom and another cause. The simulated operator's queued command ran on a machine that had been replaced meanwhile, so no new machine could find that plan.

## A leader that never commits

Seeds 6000002801 and 12000097502 had the same circle, with a leader that had been elected before it began. That leader heard from a majority, so it stayed, and it committed nothing for good.
`status` showed a leader, and `refound` refuses a steward that has one. With an old copy, which cannot be attested, the operator had no way out.

Two things changed, and each has a test that fails without it:

- A leader does not propose a removal that would rest on a member which is stopping. The move then comes first, and needs no operator. A leader cannot tell that from a wrong clock or a stalled disk, so it waits for 5 s at most.
- A leader resigns if a change of members is not committed within about 10 s. Its successor cannot commit either, so it never counts as a leader, and `status` says what is so.

A second reader found a fault in the first version of each. Waiting without limit kept `retire` waiting for as long as a clock was wrong. Resigning after 2 s replaced a dead member in only 26 of 60 runs with
syncs of 1.8 s, where 10 s does in all.

The reader also found that discarding a moved replica had made this corner worse. The leader still counted the member as live when it discarded itself, removed the draining one, and left one voter of two,
in 9 of 1,800 runs. Chaos hid that, since its operator simply refounds. A leader now stops counting on a member that probes it after a restart. Of the same 1,800 runs, 265 need `attest`, and none a refounding.
