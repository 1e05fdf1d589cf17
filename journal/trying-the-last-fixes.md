# Trying the last fixes

A model tester tried the fixes that three other testers had made: of [moved traffic](trying-room-for-moved-traffic.md), of [starts](trying-starts.md) and of [replaced machines](trying-replaced-machines.md). It also checked a record of callers' requests, before and after the last of them.

## Finds

| Find | In 0.9.0 | State |
| --- | --- | --- |
| [An old machine with a damaged hosting log or journal evicts its successor](bugs/damage-made-an-old-machine-the-newer.md) | For a single edge, but not for a half | Fixed. Four variants then held. |
| After two replacements, a machine that has had such damage gives way to its predecessor | Yes. It held just before that fix, whose price it is. | Open, and no fix was tried. A second copy of the disk's age in `stamp.json` may cure it. |
| An old machine with a damaged `stamp.json` passes for a copy, and evicts its successor | Not tried | Open, and no fix was tried. It was run once on real processes. |

The two that are open have their tests in `lost_age_test.go`.

## The record

Every run had real processes, ext4 disks and pairs, and 70 to 110 s of faults: kills, pauses, cuts, power losses, restarts and new disks.
One harness judges mixed calls, classes, tenants, outages and events against the promises. The other makes only faults that must lose nothing, and keeps an exact model of each id through about 150,000 operations.

| Build | Mixed calls | Exact model |
| --- | --- | --- |
| 77ffc984 | 3 runs, one with trusted disks | 2 runs, one trusted |
| That, with the changes of c345e954 and 0b0e77ce before they landed | 5 runs: one trusted, one partly. Three old machines booted, and all exited. | 2 runs, one trusted |
| The same among nodes of 0.9.0, forward, back and through `finish-upgrade` | | 2 runs, trusted |
| fe160de6 | 1 run, trusted | 3 runs, two trusted |
| 66d16425, before it landed | | 2 runs, trusted |
| ed8568aa | 2 runs, one trusted | 2 runs, one trusted |
| 4f944d7d, after the core was frozen | 2 runs, one trusted | 2 runs, one trusted |

Nothing was lost, revived or overbooked. The judge had two complaints. Some waits ended early, but each was of an `Ensure` whose id was about to expire, and `Desk.patience` cuts those short on purpose. And on 4f944d7d a cut-off edge that had just lost power dated one release 0.8 s too early, which fits the known issue `AReleaseAtAnEdgeThatIsAloneIsDatedTooEarly`.

## What else held

- Forty declarations of a half whose disk had not gone back each made the edge break, under load, after a stop, a kill or a power loss. So no leader wrongly believed that it had seen a disk go back.
- A standby with room for only one log paired in three runs under load. In two it lost power during the refill.
- A pair booked at full speed through a reroute and was then paused, and another edge filled the detour. Sixteen rounds of `apply` and `link-down` reached at most 980 Mbps of 1,000.
- Twenty reroutes in quick succession beside a dead edge all succeeded, although the cluster makes a second plan after each.
- Two old halves stayed out after a `chown`, with and without steward machines. So did an old machine with no journal, or with a damaged edge log.

## Second reading

| Change | Verdict |
| --- | --- |
| The traffic checker loses its excuse, and the known issue of a late grant becomes a test | Stricter. |
| Stories and chaos make the second plan themselves | The stories wait about as long as before. But they stand in for the code that makes that plan, so only real processes try its timing. |
| `…ShipsPastItsOwnSeal` becomes `…ShipsWhileItAwaitsItsVerdict` | As strict. The seal is gone, and the story now waits for the answer that took its place. |
| The story of a stopped backup is split in two | As strict. |
| `…ConfirmsNothingUntilHomeHasPairedItAgain` is renamed as a known issue | Its body is unchanged. It guards safety, so whoever fixes that issue must first rule out the snapshot that its comment names. |
| `ceding.pml` excuses a half that was seen to go back | Looser, and rightly. But the model assumes that a leader never sees that of a disk which has not gone back, so only the stories and the runs above show it. |
| A planted bug expects `Stuck` again, and two others move with their code | As strict. |
| The checker's own story of fast clocks shows the steward's lead | It gains a case that must fail, and keeps the others. |

## Leads left

- The alarm rule takes `instance` for the router. If one collector speaks for both ends of a circuit, and the end that saw the cut falls silent, the other end's word would clear the alarm. That was only argued.
- If the old link's steward loses its majority within 0.3 s of a silent edge's reroute, the new links grant nothing until it is back. That was only read.
