# The last check of 0.8.0

All of this ran on f163c771, the last commit that changes the product, on one 32-core virtual machine. The checks overlapped, so **none had a quiet machine**. [The cost](what-0.8.0-costs.md) was measured on another that was quiet.

No check saw a link overbooked within the guarantees, or confirmed data lost outside a tail. **The pass was not clean:** it found four new bugs, which are listed and not fixed.

## A record against the promises

A model tester that had written none of the code recorded 30 runs, of which 6 were upgrades from 0.7.0, back, and on again. They had 621,399 API calls, 32,140 requests at the gate, 40,667 over Rx and 4.1 million exported events,
through 680 faults or restarts of nodes and 550 of gateways, exports and NATS. Its judge caught all 25 faults that were planted in the records.

- **New:** [an Rx call that ends at a lagging gateway gets an abort](bugs/a-lagging-gateway-releases-unmarked.md), and [a power loss on 0.7.0 passes for a lost disk](bugs/an-old-releases-power-loss-passes-for-a-lost-disk.md). The second is a regression.
- **Known:** lost tails, false rejects on thin links, undated Reserves after a lost disk, and revoked tokens at edges that had not heard.
- **Not shown:** the 5 ms, since the cores were saturated, and the bound on a tail, since the judge allows 0.8 s, and far more where faults overlap. Scale, TLS, wrong clocks and Kamailio were not checked.
- **Read, and not reproduced:** alarms in 12 runs. Three were the harness's, and three probably overload. Three were a `CATCHING_UP` of under a second, and ten of those 200 answers were not traced. In three a forbidden class got `unavailable` while a plan spread.

## The audit

It ran whole twice, with `--parallel 7`, beside that tester. **Neither run passed, and neither had a wrong answer.**

| Folders | Exit | Of 58 trials |
| --- | --- | --- |
| On the disk | 3 | 44 had false rejects, up to 161 of 17,945. Five had a slow restart, two a slow refill, and one quota that was 0.8 s late. The disk's own p99 reached 106 ms. |
| In memory | 1 | Two had one false reject each, and most missed 5 ms on the busy cores. `trio` and `unknowns` each lacked one kind of evidence, which they had in the first run. Why is not known. |

So the false rejects come from the disk, which 63 edges and their backups now fill with syncs. At 0.7.0, four trials had a few on such a machine. The trial that runs alone had a p99 of 4.2 ms on the disk.

An earlier whole run, on dbdde4cb, found [a regression in a pair of members](bugs/a-restored-member-of-a-pair-stopped-its-steward.md) that had passed every other test since the first fixes. We should have run it sooner.
That run also had one `wrong-events`: an event of 5.881 s was lost, and the cut began at 6.014 s. But its call was answered only at 6.130 s, behind a slow sync, so it was in the tail. The judge dates an event by its decision.

## Chaos

7 of 101,370 fresh seeds failed: 6,870 from 110,000,000, and 94,500 from 111,000,000.

| Seeds | Cause |
| --- | --- |
| Three are `stuck`. | New: [old nodes believe no later machine](bugs/old-nodes-believe-no-later-machine.md). |
| One is `lost`. | New: a needless `CATCHING_UP` after a link's removal. Nothing was lost. |
| One is `ledgers-differ`. | Known, and outside the guarantees: four of five members were put back, and a committed entry was replaced. |
| One is `bad-events`, and one `unbacked-quota`. | The checker, by one reader's diagnosis. It is not corrected. |

The last four are [traced here](wrong-answers-in-the-sweep-of-0.8.0.md).

## Cases on real processes

| Cases | Hold | Show a known issue | Prove nothing |
| --- | --- | --- | --- |
| 178 of bugs in 0.7.0 | 168 | 2 | 8 |
| 151 that held on 0.7.0 | 145 | 0 | 6 |
| 68 in `experiments/cases` | 57 | 9 | 2 |

Of the 16 that prove nothing, 12 have [replacements](../experiments/cases/README.md) that hold.

- `tenants-caveats-all-show` stops at a new question of `apply`.
- `wrong-clock-leader-refuses-edges` got no leader's name in its set-up, under load. It held in four further runs.
- `full-disks-wedge-copies` and `kh9-small-backup-on-larger-disks` cannot fill their edges, whose logs [get less of a small disk](what-the-first-fixes-cost.md#room-on-small-disks). They hold with `MIB=54` and `COUNT=750000`.

## From a fresh clone

Both of the README's commands pass. The second includes `TestTheFoldersOfEachReleaseOpenWhole`.
