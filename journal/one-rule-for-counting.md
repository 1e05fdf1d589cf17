# One rule for counting quota

## The problem

An hour of combining features overbooked a link or a class limit in five ways, all in the ledger or beside it.

| Story | Result | What had been carved, and what it lost |
| --- | --- | --- |
| `max_ttl` lowered, a refounding, `--keep-restored`, a cut | 185% | Quota out of the refounded fence lost that fence's deadline. |
| A link lowered, an edge silent, a refounding | 125% | The fence was "capacity less claims", and the capacity was the new one. |
| Two fences, of which `fence end` showed one | 111% | The order named an edge, and not a fence. |
| A limit added while a keep was pending | 150% | The edge's list of what to set aside had no line for the new limit. |
| A new limit's first quota | Sent before its commit | Each caller set the session's gate by hand, and `Adopt` had no session. |

Each was a place where one amount was made out of another by its own few lines. The last release had mended such a table row by row, and had added
`Unowned`, `Unclaimed`, `claimLimits`, `settleUnowned` and `Lift` in doing so.

## The design

An account and a fence are both a `Charge`. `raise` takes either from the pool, or out of a *cover*: another charge of the same edge, whose deadline it then inherits.
So no caller can forget a deadline. Fencing, declaring, seeding a limit and keeping are each one call of it. `lower` takes its evidence, and checks a deadline itself.
Both note the edge, and the leader's one `send` holds every message to that edge until the note is committed.

**An unknown amount is a number**, twice the largest that anything else may have. So it is seeded onto a new limit, lowered by an operator's word, and dropped by the same code as any other.
Only a link's sums count it apart. Limits needed no rule of their own for a refounding any more, where they had about 50 lines.

**`Lift` is gone.** Edges in doubt each wait for all the others' unknown fences, which is a deadlock, and `Lift` broke it with one operation for all, tried on a clone of the ledger at every check-in.
Now the word and the keeping are two steps. The word turns an unknown fence into a known one of what is kept. That becomes quota once nothing on its links is unknown and all fits.

**A known fence need not fit to be kept.** The strict rule, that nobody gains unless all fits, would let one draining link stop renewals on all of an edge's other links.
Moving a known fence's amount to the same edge's account raises no sum, and that amount did fit when it was granted. A refounding's fence has no such history, so it must fit.

**The rule is asserted after each operation, on what it touched.** A full audit adds up every total, so it runs on each snapshot that is restored, and after every operation in the ledger's tests.

| | Before | After |
| --- | --- | --- |
| Functions that change an amount, a link's sums or a deadline | 14 | 2, over one `book` |
| Places that hold a message back for its commit | 4, and 6 callers that had to choose `change` over `do` | 1, and one deliberate exception |
| Kinds of frozen quota | 3: fences, `Unowned`, `Unclaimed` | 1 |
| Lines of the ledger, less the reader of the old format | 921 | 1,100 |
| Lines of the edge that check in and end fences | 299 | 570 |

There are fewer rules, but more lines. The ledger's growth is the audit, the evidence and the sorted lookups. The edge's is new: fences have names, and an order can end only some.

## Fences by name

A fence is named for the incarnation that ended, which is the same at every steward that heard it. Naming it for the start that fenced it fails where one steward missed a start.

| Option for an edge with two fences | Verdict |
| --- | --- |
| Show both, and end both | A script with `--yes` still frees what a lost disk admitted. |
| Refuse unless all are named | It is the least code, but one lost disk then makes every later power loss cost four hours. |
| **End the latest, and the others only by name** (chosen) | The doubt stays while any fence does, so restoring has to be stopped separately. |

The first version then kept every restored reservation, if there was room. Chaos found why that is wrong after 8,000 seeds: one of them had been extended on the lost disk, so it read as confirmed with an expiry that was too soon.
Each reservation now says which run last changed it, and an order that leaves a fence is refused while any restored one may belong to that fence. Keeping only the others would be kinder, but needs a second table of sums, and sessions that renew soon leave the old fence anyway.

A refounding's fence stands for every earlier incarnation, and so would merge two. The edge's ancestry shows whether the incarnation before this one itself began in doubt. If it did, that fence too is ended only by name.
An order that named every fence does carry over to a later refounding, since the word covered all earlier incarnations, and the present one declares.

The edge sets aside `need - held`, and must never see the credit beside the old `held`. That used to rest on "a fence can only end", which stopped being true, and a late statement after a crash could already break it.
Each fence's amount now travels with the account's total at that moment, and any later grant counts as having come out of the fence. So any list is safe, however late.
Once `need` fell with each release, it had the fault that returns have always been guarded against: a power loss could undo the release after the fence had gone. An order now waits for the same sync. Reading found that, and no seed had.

## The rival: no declarations

Every edge would be in doubt after a refounding, and `refound` would go on to keep what each lists.

| | With declarations | Without |
| --- | --- | --- |
| Code | `declare`, claims and the old horizon: about 70 lines | None |
| All edges answer | Back within a second, with no command | Every reservation is unconfirmed until a second attestation |
| One edge is silent | The others renew, and admit from their slack | No edge keeps anything, so no session on its links can renew |
| What the operator attests | That old machines are off | Also that no edge has lost a record |

A refounding follows the loss of three members, which are often edges of the same links. So a silent edge is the usual case, and the rival would turn nearly every refounding into an outage. It was not built.

## What it costs

While any amount is unknown, a link grants nothing, not even what another edge has just returned. The last release did pass returns on, which is safe only if the link was not draining, and that is what cannot be known.

So edges must keep their slack. The first attempt was a flag that made the edge refuse to return. The allocator went on recalling, and the two looped 200,000 times in 6 s, in 1 of 2,000 seeds.
Now the leader leaves the allocator out, and advises a band with no top. The edge has no rule for it at all.

"Keep their slack" was also too much. The story of the lowered link still failed, because a new steward that knows of no excess lets a draining edge spend again.
So an edge declares which links it was draining, or has seen lowered since it last heard, and such a link drains until all is known.

## What `link` calls drained

An operator may shrink the real link once nothing is left to drain, so that figure must be zero only if the link fits and will go on fitting. It is at least 1 under an unknown fence, and while the ledger still has a higher capacity.
Chaos added a third case: a ledger two plans behind can pass through any capacity in between.

## A plan in pieces

Every change of plan used to send the ledger all of its links and limits, which took 25 to 40 ms on each replica at 10,000 links. The leader now sends only what differs, in pieces that fit a step.
The order is new links, limits, capacities and then the limits that go, so that no class has more room midway than under either plan. A refounding's first plan stays whole, or a link would be without its fences for a moment.

The patrol likewise visits edges in slices, and a fence lapses by an operation for its own edge. These are the longest steps in `BenchmarkALargeSteward`, on a shared machine.

| Step | Size | Before | After |
| --- | --- | --- | --- |
| One link is lowered | 32,000 links and limits | 25-40 ms | 1-3 ms |
| An election | 200 links of 1,000 edges | 470 ms | 3 ms, and then steps of up to 7 |
| A plan changes, and no edge answers | The same | 190 ms | 50-90 ms |
| A snapshot | The same | 25 ms | The same |
| A refounding's first plan | The same | | 160-200 ms, once |

What is left of the third row is the allocators' passes over their edges, which the benchmark makes fall due on all 200 links at once. Counting them would slice them, but a refill that is queued behind
would then wait three times as long, so they were left.

## The old format

Replicas have snapshots from different entries, so converting a snapshot must give exactly what converting an earlier one and replaying does.
Keeping the old state machine beside the new would have been sure, but is 500 lines and a second state in every replica. Instead an old entry is replayed as a fact, since a leader logged only what it had allowed.
The released code wrote 5,000 random histories with a snapshot after each entry. Comparing the two routes found two differences, the oldest form of ending fences and a fence left empty by a dropped limit. Sixty of those histories are now a test.

A ledger that the old faults have already harmed is converted as it stands, and no conversion could do better. The harm is of two kinds.

- **Too much was granted, and the books show it.** Edges have admitted on those grants, so to strike one out would end acknowledged reservations, or leave them uncounted. Such a link is over its capacity, and so drains like a lowered one.
- **A fence was too small, or ended too soon.** What it should have held was known only to a lost disk or a silent edge. The snapshot is the same as that of a history in which that edge held no more, so a converter that raised it would have to fence every sound ledger too.
  The reservations that it misses cannot be renewed without quota, so this harm ends within the `max_ttl + lease` that they were made under.

## A steward of one

Two machines of one edge, the replaced one rebooted as `refound` asks, each founded a steward whose only founder was that edge. With no other member, nobody could silence either.

| Option | Verdict |
| --- | --- |
| Found only if the process was running before the order | It mends the seed, but both machines may have been running. |
| Write the founder's run into the plan | It is exact, but the plan would change between proposing and committing, which callers compare. |
| **Found only in the process that was given the order** (chosen) | If that process dies in the few milliseconds before it founds, the operator refounds again. |

The first version refused the plan at every other node, so a steward other than the Arbiter could be refounded on one node only if that node led the Arbiter. Chaos found that in 3 of its first 110 seeds.

## A leader's memory

With 4,000 links and 8 classes, a leader took 534 MiB. Of the 8.3 KB that an allocator had for each link and limit, 6.1 KB were sums by grade, and 1 KB the largest size in each class.
A link with up to four edges now adds its curves up afresh, on the stack, and sizes are kept only for the classes that have been seen. The same process then took 199 MiB.
Forgetting one edge of 1,000 walked every edge of every link, for 12 ms. It now takes 0.7.
