# Modelling continue or break

The new recovery came as a page of rules, with separate searches of some of them. Nothing checked the choice of a log together with the list of backups,
nor horizons with two stewards, two fences, moves, class limits, the tail or five replicas. The last design had passed its model and then failed in just the parts
that the model left out. So these [models](../verify/model/README.md) were written beside the code, and the code was then read against them.

## Holes in the rules

All but the last two were found on paper, before Spin ran. Each switch gives a counter-example.

| The rule as written | The history | The rule now | Switch |
| --- | --- | --- | --- |
| Every start takes the next number. | A start loses power with its request on the way. The next one serves, the request commits, and the edge exits for good, on a trusted disk. | Taking is a compare-and-swap that names the run. | `NO_NUMBER_SWAP`, `NO_NONCE` |
| A refounded home with no record speaks against a start. | A stale closed copy takes a number, which makes a record. It loses power, and then continues. | Only a check-in is a record. | `NO_BLANK_UNTIL_CHECK_IN` |
| A position of an earlier incarnation says nothing. | One machine breaks and dies before its check-in. The other continues and ships. The first continues, since all that is of an earlier incarnation. | It says nothing only if its run is earlier. | `NO_EARLIER_BY_RUN` |
| A running node binds its disk again within a second. | A clone binds while it waits for home, loses power, and continues. | Only the start record binds the log. | `NO_BIND_LAST` |
| A crash in the same boot takes no number. | Two copies of a closed log write start records, and the one that home refuses crashes and resumes. | Only a run that home has checked in resumes. | `NO_RESUME_WAIT` |
| A contradiction forces a break. | The machine reboots first, and the witness is then dark. | The contradiction is logged, and outweighs a close. | `NO_LASTING_CONTRADICTION` |
| A stop on a stalled disk may ship what is not synced. | The next start continues while that backup is dark, and breaks when it returns. | Such a close is no evidence against the disk. | `NO_SYNCED_WITNESS` |
| Home takes the list's changes in the log's order. | A break takes a log with an older list. Or an earlier run's change, or an old answer, arrives late. | A run begins with home's list, only the newest changes it, and the answer names the change. | `NO_LIST_FROM_HOME`, `NO_NEWEST_ONLY`, `NO_NAMED_ACK` |
| An operator gives a backup up. | It returns and is shipped to, and the next break skips it. | It is stopped at position zero. | `NO_GIVING_UP_ONCE` |
| A dropped backup leaves once another has synced as much. | Two dropped ones each count on the other. | The other must still be shipped to. | `NO_LEAVE_OPEN` |
| An overdrawn edge declares only its quota. | After a reboot it does not know its quota. Nothing leaves traffic uncovered, and its use makes quota of what was released. | The log says for each steward whether use has fitted. Until then the refounding's fence stays. | `NO_SETTLED_USE`, `NO_SETTLE_FIT` |
| Unknown ids give `data_loss` until no fence stands. | After `fence end`, a session from the tail gets `not_found`. | Every gap is kept. | `NO_LASTING_GAP`, `NO_EVERY_GAP` |
| A bare majority is enough for a bound replica. | Its floor names an entry of a member that then goes dark. | A bare majority also lowers the floor, unless a start that was not trusted set it. | `NO_BARE_LOWERING`, `NO_BLOCKING_LOWERING` |
| A refounding's fence shrinks to what the edge lacks. | `max_ttl` is lowered, the edge gets a grant, and the repeated order shrinks the fence to nothing. A restored reservation outlasts the account. | A check-in's horizon covers the book's last expiry. | `NO_COVERING_HORIZON` |
| That fence becomes quota once it fits. | The edge breaks again first, and spends what the last machine still uses. | It does so only for the run that asked. | `NO_KEEP_ORDER` |

Spin found those two, and the code already had both mends.

## Reading the code

The code differed from the models in four places, and was changed.

- Trust was read from the saved plan, which a waiting start goes on saving. An old disk that was not trusted continued, if `trust_disk` was turned on and the process restarted. The log now records it.
- Only a contradiction after the verdict was logged. The model had missed this too, since it judged and chose in one step, where the code can wait for a dark backup in between.
- A close from a stalled disk counted as evidence, and so also set the node's replicas aside.
- An edge whose plan lacked some restored reservations' links took their use to fit.

## Two limits that stay

- Revisions go by time, so one that a replaced machine makes after the break can pass for the new incarnation's. It takes a later Modify by another caller. Telling them apart needs the incarnation in every call.
- With three lost disks, and each backup given up in turn, the copies fork. A record that the first break did without comes back with the second, and the third loses it again
  to a copy that ranks higher. No ranking keeps both branches, so the property leaves out records that a break has once done without.

## Sizes

The quick list has 190 searches: 35 that must hold, 127 that must break an assertion and 28 that must reach a state. Six at a time on a busy 32-core machine it took 175 s, and 15 minutes of CPU.
The longest search took 67 s there, and 42 s in an earlier form when the machine was quieter. It was not timed with all 32 cores.

| Model | Most states in a quick search |
| --- | --- |
| `escrow` | 6.2 million |
| `backups` | 4.3 million |
| `counting` | 3.4 million |
| `replicas` | 2.7 million, and 0.4 million with five members |
| `start` | 1.8 million |
| `tail` | 0.5 million |
| `restored` | 0.3 million |

The large list gave these, on the same busy machine.

| Search | Breaks | States | Seconds |
| --- | --- | --- | --- |
| `backups NODES=3 CHANGES=3 FAULTS=1` | none | 9.3 million | 68 |
| `backups STARTS=2 CLONES CHANGES=1` | none | 2.7 million | 16 |
| `backups STARTS=2 CLONES FAULTS=1` | none | 2.7 million | 15 |
| `backups STARTS=2 WRITES=2 OPERATOR` | none | 7.8 million | 38 |
| `backups STARTS=3 OPERATOR` | none | 49.7 million | 252 |
| `counting LOSSES=2 REFOUND` | none | 5.9 million | 96 |
| `counting NO_FENCE_NAME LOSSES=2 REFOUND` | uncovered | 3.0 million | 60 |
| `counting NO_KEEP_ORDER LOSSES=2 REFOUND` | overgranted | 2.0 million | 38 |
| `counting REFOUND LIMIT RESIZE` | none | 4.2 million | 83 |
| `replicas MEMBERS=5 TERMS=2 ENTRIES=1 LOSSES=3` | none | 1.7 million | 148 |
| `replicas OLD_DISK=COPIED CHANGES` | none | 4.7 million | 43 |
| `restored BREAKS=2 LINKS=2 LONGEST=2` | none | 3.6 million | 108 |
| `start STARTS=3 TRUSTED FAULTS=1` | none | 4.6 million | 38 |
| `start TRUSTED STEWARDS=2 REFOUND` | none | 10.0 million | 98 |

Stopped unfinished, with no error found: `counting LOSSES=1 REFOUND LIMIT` after five minutes, and five replicas with a bound old disk and two power losses after two minutes.

Three choices keep them small.

- **A log is a set of bits, given out in order.** In `backups` its value is then its rank, and one comparison stands for run and position.
- **One step sends a whole log, and another completes it.** Between them it is a message on its way, a partial copy, or a replaced run's shipment, so those need no states of their own.
- **Reservations and sums are separate models.** `restored` has ids, routes and groups but no other edge, and `counting` has two edges and a changing plan but only sums.

## Wrong turns

- The first `needless` failed with three starts, because the boot mark of a run that never served spoke against a closed copy. The code was right: its mark is a witness only for a run that home has checked in.
  `NO_EARLIER_IGNORED` had been failing for that same wrong reason, and needed a second steward once it was mended.
- `overgranted` took a fence that became quota on a lowered link for a rise. A known fence now counts as held.
- A backup that was put back forgot its seal but kept a later run's copy, which no disk can do.
- Spin writes a hidden variable into C under its own name, so `t` and `reached` collided with the verifier's own.

## Still not modelled

The [README](../verify/model/README.md#what-no-model-has) has the list. The riskiest are a change of roster during a bare majority's start, the two slots of a trusted log, and a power loss while a chosen log is saved.
Five replicas are searched with only one entry and one election. `start` and `backups` meet only in a single whole backup, so closed logs are not searched together with changes of the list.

Six of the design's traps have no variant: a slow clock that renews what was reclaimed, an account found only through links, an edge that never had a link, the stamp's ctime, an error in reading an identifier, and a slot that is matched by position alone.
That an edge's contradiction sets its replicas aside is modelled only as a copied disk.
