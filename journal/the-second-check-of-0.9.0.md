# The second check of 0.9.0

This check followed the one journal, lanes, routine steps, going on alone, `short_ttl` and `Ensure`. Each of those had a model tester who did not write it, and its own entry has what that tester found.

## Against 0.8.0

The builds 6ead4b46 and b0af3e1e ran by turns on a quiet 32-core AMD EPYC virtual machine. Each round was `bench --scenario stadium`, and then the six scenarios in the simulator, with `--edges 100 --duration 8s` and one of the seeds 61 to 63.

| | 0.8.0 | b0af3e1e |
| --- | --- | --- |
| The stadium's p50, ms | 2.80, 2.45, 2.42 | 1.69, 1.63, 1.70 |
| Its p99, ms | 5.57, 5.25, 4.70 | 3.47, 3.25, 3.54 |
| The median edge's part of a core | 34%, 32%, 30% | 15%, 15%, 16% |
| False rejects, summed over the six scenarios | 1,233, 1,653, 1,276 | 1,215, 1,698, 1,259 |

An earlier four rounds were on a machine whose host was busy. 0.8.0 then had a p99 of 64, 30, 32 and 30 ms, and ee1a3dda of 23, 9.4, 13 and 22.
[Separate one-core machines](where-the-time-goes.md#after-the-one-journal) gained much less.

## Chaos

Two of 10,000 seeds from 320,000,000 failed on 35432de7. Both were faults of a checker, and a second reader agreed with each change: [a listing that left out an overdue reservation](bugs/left-out-while-overdue.md),
and [a call that lapsed before `short_ttl` shrank a fence](room-after-a-break.md). Then 10,000 more, from 330,000,000, passed on 993f0699.

## The audit

All 65 trials ran on 35432de7, seven at a time, and made 21 million calls. **None had a wrong answer, but the audit exited with 1,** because the script of `night` ran 178 ms late.
The first third ran beside other tests on a saturated machine. Three trials there had a stall or a lost connection, and four had false rejects. In all, 57 missed 5 ms. The trial that runs alone had a p99 of 2.3 ms.

Five of the disturbed trials ran again on a quiet machine. `alone`, `atomics`, `gateways` and `upgrade` passed. In `alone`, a trusted edge that lost power while cut off admitted, renewed and released 2.1 s after its start. Its p99 was 5.0 ms in one case and 1.7 in another.

## A new request overtook a stranded reservation

**`night` then had a wrong answer,** which the busy run had hidden. An edge admitted 11.6 Mbps on a detour while a reservation of 9.5 Mbps and the same class stayed stranded.

When a link has too little free for a stranded reservation but is not full, the edge drops its claim on that link, so that smaller requests are not refused. The moves take the claim up again in their next round, which can be 2 ms away.
A release in between makes room, and a request just behind it took that room. A script with both in one step shows it every time, and on e2184572 too.

Such a claim is now latent, and not dropped. It holds at once whenever the slack is enough for a stranded reservation. The first try changed only the move that is stuck, and the script still failed, because a parked move drops its claim in the same way.

## After that fix

The whole audit ran again on 6d1dc680, on a machine that ran nothing else. Its 20 million calls had no wrong answer, and six trials missed 5 ms. **It still exited with 1,** because in `trio` a cloned edge's original admitted nothing before it stopped, which left that trial without one kind of evidence.

Three of 10,000 seeds from 340,000,000 failed on that commit, and they fail on 993f0699 too. They were diagnosed later: the first was [a fault of the checker](bugs/an-old-disks-lone-run-ranked-inside-a-copy.md), and the others were faults of the product, [with allowances](bugs/a-long-request-lost-one-while-it-waited-for-the-other.md) and [with an old plan](bugs/a-jury-of-one-believed-nobody.md).

| Seed | Failure | What the trace shows |
| --- | --- | --- |
| 340008910 | `undone` | An edge went on alone and took a Release with sequence 24. It then broke, because another node had heard what its log lacked, and admitted a late `Ensure` with sequence 20. The Release may have gone with the tail, which the contract allows. |
| 340000207 | `stuck` | Five callers of 82 Mbps were refused for 10 s although there was room. |
| 340008241 | `stuck` | A steward had no leader a minute after the faults ended. |
