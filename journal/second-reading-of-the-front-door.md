# A second reading of the front door's tests

A model that wrote none of it read the diff of every test, checker, case and planted bug that was changed or deleted after 2b885c7b. It also held the changes against the user docs of 36f29d99.
Wholly new tests were read only where they replace one.

## What had become weaker

| What | How it was known | What was done |
| --- | --- | --- |
| Before `finish-upgrade`, a session of 8 Gbps could give way for a lack of 500 Mbps. The rule that spared it went when edges began to list sizes, and its test ran only at the newest version. | That test, without the lists: 2 seeds of 5. | The rule is back for what is in no list, and the stories run at both versions. It now goes by the mean of what has not been refused, or a large session that must go would wait for the small ones to expire. |
| Two known issues about fences after a put-back were called fixed. Their replacement hands the founders a survivor's books, which the old stories did not. | Without those books, both still break. | They are back as `TestKnownIssueARefoundingThatNoBooksSurviveFencesByThePlanAlone`. No node that can be heard knows better than the plan. |
| The check that no ended reservation returns skipped any running edge that broke in a cluster founded by the older release. The stated limit covers only runs from before `finish-upgrade`. | By reading. | It skips only those. 1,000 seeds passed. |

## Changes after a failure that stand

| Seed or test | Why the old demand was wrong |
| --- | --- |
| 1008748, a copy is judged as it was sealed | The later frames came from a replaced machine, and are tail. The exception needs a restart of that backup. The seed had not been replayed: on its own commit it fails, and with this change alone it passes. |
| 1018205, a lone member's original | It is the outcome that the guarantees already leave out, before any shared ledger. |
| 1015343, new folders | The docs give that remedy. The operator now waits first, and spares whole disks, which is stricter. |
| 5004464, a declaration that no disk saved | The real command fails then, so nobody was told that the replica is gone. |
| 1045529, a founder that never joined | It has no plan's entry to survive with. |
| 613735, a widened line | A real queue drains at the new speed. This also hastens the delayed messages of that line, a small loss of faults. The seed cannot be replayed with it. |
| 519640, 1022881 and 1025881, giving way | A class with no limit has none, the rounding before the upgrade was always allowed, and the check cannot see leftovers. After the upgrade it is far stricter than before. |
| Two Rx calls that took 97% and 99.6% of a link | One failed just after an election on a starved core, when promise 5 does not hold. The new rates still show that an update replaces the old rate, and a refusal by 1 kbps. The old sizes passed 20 runs of 20 on a busy machine, and were not kept. |
| The gate's viewer waits for her expiry's event, and the audit dates no rate by a slow listing | Capacity is free about 65 ms after an expiry, as stated. A listing may show a later raise. |
| An only steward machine waits for one node | While none answers it has nobody to serve, and 36f29d99 waited too. |

The audit's two new allowances are for a new middle class, and for a blackout within a fence, which is a known issue. Apart from the first row, these verdicts rest on the code and the authors' accounts, and not on traces.

## The changes after dedf703d

Another model that wrote none of them read these. It traced the three `stuck` seeds at 02127aa4, and judged the rest by the code.

| Change | Verdict |
| --- | --- |
| 2090183, an operator for two copies among five | **Narrowed, and a known issue.** Three of the five had been cloned, and one's original reported its sound clone as gone, so the fault model allows this seed an operator. But the new rule asked for no removal. For five it now needs a third member that is leaving, was cloned or lost data. The same wait also follows a mere minority's move during a removal, which the model does not allow and no page listed. |
| 2093401, a new folder when no node has the plan | **Narrowed.** The lone member was wiped, and the old operator never offered a refounding that a node could take. But the new rule would also have restored a plan that a sound majority forgot. It now needs the first steward to have lost its majority. The real `refound` goes on from the nodes' plan, and that is still not simulated here. |
| 1107840, a backup dropped before its first sync | Stands. It must still have been dropped, and another must have synced as much, unless the plan gives no backups. |
| 2145116, the last blackout | Stands. One of a new steward's two founders was dark, and an edge is promised nothing until its home has a majority. |
| Restarts while a link gives way | Stricter. |
| The audit's late quota | Stands. It allows only the length of the later outage, as the known issue does. |
| The audit's middle class | The old demand was wrong, but **the allowance is too wide**: any such stranded reservation may be extended, whether or not room is being made for it. Not changed. |
| The audit's allowances for a stranded session's rejected renewal, and for a renewal near any crash | **Probably obsolete.** The first now gets `QUOTA_ON_ITS_WAY`, which is no refusal, and refusals are promised to outlast a restart or an election. So the audit would see a relapse only as a late or lapsed session. Not changed, since no run without them was made. |

Both narrowed rules still pass their seeds at 02127aa4.

## Released programs

**`pathLinks` works again.** It had been made a no-op, although 36f29d99 documents it and its Go client sends it.

| A lost session's path | With the field | Without it |
| --- | --- | --- |
| Was removed before the session came back, or while its edge was cut off. | It goes on. | It ends. |
| Is so new that only the lost disk had it, and no node in reach has. | It goes on, but follows no reroute. | It is refused until the plan comes, and ends if that takes its ttl. |

The first takes an ordinary `apply`. The second takes a partition just behind a plan, and is not clearly better without the field. So users lost, for some 60 lines saved.

**An empty page of events means "caught up" again,** for the default tenant and for readers of all, unless they ask for `pastGaps`. 36f29d99 says so, and another tenant's events would have ended such a reader early. The server now reads on.
The price is that one call may search through all the events of others.

These stand, since users gain by them: giving way itself; a stop that exits with 4 while it alone has older events; `unavailable` for an unknown token on loopback just after a start; and `list` sorting each 100,000 by itself.

## Blank limits

A blank `edge_limit`, `owner_limit` or top-level `classes` read as absent, and so lifted the limit. They are refused now. A blank `up_to` still counts as absent, since released exports may write `null` for each link that has none.

## Honest witnesses

A steward machine ignores a promise whose [tag](an-edges-key.md) it does not know. **One honest witness was ignored.** A steward is added or refounded before the proofs begin, and is snapshotted.
It draws its secret, serves a new edge, and is put back while that edge is out of reach. It then drew another secret, and never heeded the edge, whose quota it granted to others.
Books that have lived without a secret now take the bare word of an edge that they have never served, as those from `init` do. A stolen key gains that one window.

| Test | What it shows | With witnesses ignored |
| --- | --- | --- |
| `TestBooksFromBeforeTheirSecretAreFoundOutByAnEdgeThatTheyNeverServed` | The case above. | It failed before the fix. |
| `TestAnHonestWitnessIsHeededWhateverItsStewardHasBeenThrough` | A steward is as founded, moved from edges or from other machines, on new disks, or refounded. All its members are then put back to before or after that, wiped, or given new folders. | 7 of the 20 stories fail. In the other 13 the members have no books of that generation, and other rules stop them. |
| `TestAnEdgeFindsOutMachinesThatArePutBackAcrossAChangeOfCA` | The same on real processes. | It fails. Its first form did not, since a copied disk waits anyway. |

**What is left.** A later steward can be snapshotted between its founding and its first commit, which usually takes milliseconds. If all members are put back to then and reach no witness at their start, one that comes later is ignored.
Heeding it would let a stolen key void each refounding. `TestKnownIssueLaterBooksThatArePutBackToBeforeTheirFirstCommitIgnoreALateWitness` shows it.
A fix needs a proof that is older than the books, such as the first leader's signature on the secret's hash, which every edge would have to store. That was not built.

edc32438 stands, by reading. The checker demanded that an id which a caller had released be admitted again, which nothing promises. It now drops that demand for that id alone, and only on edges with little memory.
