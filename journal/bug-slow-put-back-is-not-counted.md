# A declaration was lost if its member had been replaced

A model tester of the core found it, with `slow-put-back-is-not-counted.py`. cadb773 has it too. It was a hole in "Declared in turn" of [forgetful-stewards.md](forgetful-stewards.md).

**How it showed.** A fleet of seven is put back and boots. Each node in turn is stopped, declared with `put-back --node-dir` and started, and each member is away for 13 s. The old ledger lived on, and a link was booked to 111%.

**Cause.** A silent member is replaced after 10 s, and its successor copies the old ledger. A leader heard a declaration only in answer to its own messages, and sent none to a member that it had removed.
The same mistake was in two more places: a declaration on a disk that held only a tombstone, or a damaged log, was not kept at all.

A model tester of the operator's tools found another form, with `earlier-put-back-hides-later.py`. The ledger kept one doubt, so one that an earlier declaration had begun hid those of voters who had joined since, and a link was booked to 108%.
`TestAnEarlierDeclarationHidesNoneOfLaterVoters` in `ledger` covers that.

**Fix.** The ledger notes its voters. When one leaves, the old set becomes a `Doubt` that lasts for `max_ttl + lease`, and a declaration counts against every such set. The leader asks the former voters once a second.
A node that is invited back gives its declaration with its offer, and joins only once that is committed, since the new replica replaces the tombstone.

| Option | Verdict |
| --- | --- |
| The tombstone tells the leader until it is acknowledged | It knows neither the leader nor the voters of its time, and the acknowledgement would have to be saved, or an old tombstone could void a sound ledger. |
| Commit the old voters before each removal | Every removal would wait for one more entry, and for a leader with a plan. |
| Note the voters as the change is applied | A replica that replays an old log would differ from one that has it in a snapshot. |
| **Note them just after, and have the leader ask** | Shipped. The ledger still has the set before, so a leader that dies in between loses nothing. |

The sixth voter of an exchange is left out. Otherwise a member, its successor and one more would void the ledger, although they were never a majority of five.

**Tests.** `TestDeclarationsCountAlthoughTheirMembersHaveBeenReplaced` was the known issue's test. `TestOnlyAMajorityOfFormerMembersVoidsALedger` and `TestDeclarationsOfMembersThatLeftLongAgoVoidNothing` show the two bounds. All are in the rig.

**Cost.** One small message a second to each former voter, for `max_ttl + lease`. Declaring most of a steward's recent members now costs a refounding even if they have all been replaced, as after a move to steward machines.
The ledger has a new operation and two new fields, and still reads the single doubt of before.
