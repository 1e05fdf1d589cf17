# Models for deciding alone

This design has since been built: see [Going on alone](going-on-alone.md) and [A short horizon](a-short-horizon.md). The [models' page](../verify/model/README.md#alone) lists every rule beside the switch that removes it.

## The problem

Two everyday faults break the idea that an edge decides alone. A cabinet that reboots while it is cut off answers nothing, even on a trusted disk. A cabinet that goes dark freezes all of its quota for four hours, although its sessions ended in 90 s.

The proposal had these rules, beside three about time:

4. Quota and horizons move from the boot mark to the log. A return is synced before it is sent.
5. A trusted disk in its place goes on alone after a power loss, under a new run id. It takes a number and passes its verdict before it checks in anywhere.
6. After a boot it spends only within `lease` of its last word from that steward.
7. An operator's word that a machine is off is refused within that lease, unless it also says that the disk will never start again.
8. A trusted disk's close counts elsewhere only once it is synced on that disk.
9. With `short_ttl`, whatever outlasts a short horizon must fit a long allowance.
10. At the short deadline, the steward frees all but that allowance.

An earlier search had covered simple forms of 4, 5, 9 and 10 with one steward. Rules 6 to 8 were only argued, and a second reader had broken a draft of them in seven ways.

## Three models, and not one

The first idea was to add time to `start.pml`. That model is near the limit of memory already, and time multiplies every state. The rules fall into three questions that share almost no state, so each got its own model.

Two stewards' ledgers are not needed in `alone.pml`. Whether one link is overbooked depends only on its own ledger and on home's register, so the model watches one link, whose steward is either home or another. `short.pml` does need both, since one reservation is long at one steward and short at the other.

| Search | States |
| --- | --- |
| `alone`, with moves and a refounding | 7.8 million |
| `alone`, with moves and a second steward | 2.6 million |
| `alone`, with `attest`, a second steward and a refounding | 1.9 million |
| `ranks`, with snapshots and a refounding | 0.3 million |
| `short`, with a new limit, a break, a refounding and a lowered `short_ttl` | 4.9 million |
| `short`, with two stewards and the same three faults | 21.9 million |

None overbooks, and each of 44 removed rules breaks an assertion.

## The second reader's seven

| The story | The switch that shows it |
| --- | --- |
| A snapshot went on in its old run, and outranked the backups. | `ranks`: `NO_NEW_RUN`, `NO_NUMBERED_FIRST` |
| `fence end` was given early and took effect later, after the old machine had booted and admitted. | `alone`: `NO_REFUSAL` |
| A replaced machine checked in at a refounded home, and lifted its successor's fence. | `alone`: `NO_VERDICT_FIRST` |
| A stalled disk's close reached only the backups, and two machines went on. | `alone`: `NO_SYNCED_CLOSE` |
| "Never again" was taken to end the fence while a film still played. | `alone`: `NO_TRAFFIC_WORD` |
| An edge took a Release before its verdict, and a backup's copy then won. | `ranks`: `NO_SILENCE` |
| A long member joined a short group, and outlived an allowance of nothing. | `short`: `NO_FIT_MEMBER` |

## What the proposal lacked

- **A close must clear the quota and leases in the log.** "A closed log never goes on alone" is not enough. The first machine starts again from its closed log, writes a start record and loses power before home hears of it. Its log is now open. A second machine continues from the close, which nothing contradicts, and the first then boots and spends the same quota. Once a close clears the accounts, the rule about closed logs is no longer needed against overbooking: its switch broke nothing, and was removed.
- **So must a break.** Quota in the log is shipped to the backups with everything else, and a break would restore it.
- **The limit ends at each steward separately.** A verdict at home does not end it elsewhere, since another steward may have freed the quota on an operator's word.
- **The ledger must record the lease that it gave.** If the wait goes by the present topology, then withdrawing `trust_disk` or lowering `lease` ends it, while a cut-off edge knows nothing of that.
- **An order must be judged when it is given.** Today an order to end a fence is kept in the edge's log, and carried out at each steward when that is next in reach. That is just the deferral which rule 7 forbids. The model keeps it safe by letting an order name only fences whose lease was seen to be over.
- **Past its lease, an edge may not even confirm a read or a repeat.** An operator may have stopped that traffic, and a confirmation would start it again.
- **Waiting for the lease does not make an unsynced close count.** The old machine may have booted and admitted within the lease.
- **An edge must take a refounded steward's short horizon even if it is earlier than its own.** Otherwise it lowers its allowance by a horizon that the new ledger has never promised. Everywhere else a horizon only rises.
- **`fence end` must move the fence's short deadline and allowance with its quota,** and the edge must count what it keeps as long use before it lowers its allowance again.

## What the proposal did not need

**`refound` need not wait for the lease.** Rule 7 would have it refused, which adds up to ten minutes with no grants to the loss of a steward. But a machine that has rebooted cannot check in without a verdict, and a refounded home speaks against every start. So it can lift no fence. It is enough that the refounding's fence has a whole lease, for which only `fence end` waits.
The ledger that recorded the given leases is lost by then. So that must be the longest lease of any plan that an edge may still go by, even if `trust_disk` has been withdrawn since.

**Raising an allowance needs no room in the pool.** It changes only what the steward may free later, so it can be granted in one round trip.
The exception is an edge whose plan lacks one of the link's class limits. It gains no allowance, just as it gains no quota.

## Wrong guesses

- The first search with two stewards overbooked. The fault was the model's: its "unknown" amount was the largest grant, and a lost admit beside a new one is more than that.
- `NO_REFUSAL` passed for the wrong reason at first. It also removed the wait from `fence end` of a dead edge, and the search found that shorter path. Reading the counter-example showed it, and each command now has its own switch.

## A second reading of the models

A model tester read the shortest counter-example of each of the 42 switches, and compared the guards with the manual and the code.

**Both models let a refounding revive freed quota.** They watch one edge, and a refounded ledger took whatever that edge declared. But the lost steward may have freed that quota and given it to others, who declare it too.
Today a steward frees quota only after its horizon, or once the machine is off and so has forgotten it. Rules 10 and 4 change that. The new assertion `revived` compares a declaration with what the lost ledger held. The rules as proposed broke it in two ways, so two more must be built.

- **Past its short horizon, an edge declares no more than its allowance.** An edge is cut off, the steward frees its slack at the short deadline, and is then lost. The edge's long horizon still stands, so it declared its whole quota, and the link was dealt twice. No operator has to err for this (`NO_SHRUNK_DECLARATION`).
- **To declare is to spend, so rule 6 limits it too.** An operator frees a dead edge's quota, the cluster fails to record that, and the steward is refounded before the command is run again. The edge boots and declares the quota in its log. The model had kept the order through every refounding (`NO_LIMIT_ON_DECLARATION`). By argument, the same goes for a log whose gap is unmeasured, since its horizons may have passed. Such an edge still declares its live reservations, as today.

Two switches broke for another reason than their rows gave. `NO_KEPT_USE` let the edge return quota that was in use, and `NO_OLD_PLAN` let it gain quota. Today's rules forbid both, so neither showed that its new rule was needed. Each now touches only the allowance, and still overbooks.
The second of those showed that "an allowance can always be granted" was wrong. The shortest path of `NO_VOID_AT_CLOSE` is not the story above, but the same rule: a dead edge's quota is freed, and a new disk then goes on from the backup's close.

The claim that `refound` need not wait stood. The code does break every start at a refounded home (`homeForgot`), and a logged order to end fences names its steward's generation, so it ends no later refounding's fence.
The model had allowed only one refounding, although the runbook refounds several stewards in turn. With two, of either steward or of both, it holds in 4.0 million states, and with `trust_disk` withdrawn in 5.9 million. `ranks.pml` needed no change.

## Still only argued

- Drift and round trips in a lease, and gaps that are measured only roughly.
- `retire`, which is taken to rest on the same word as `fence end` of a dead edge.
- Going on alone together with a short horizon. The lease ends before the short horizon does, so neither should affect the other.
- A rolling upgrade, and a restart that the supervisor signals as one.
