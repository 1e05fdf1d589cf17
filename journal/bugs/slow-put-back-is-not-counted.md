# A declaration was lost if its member had been replaced

A model tester of the core found it, with `slow-put-back-is-not-counted.py`. cadb773 has it too. It was a hole in "Declared in turn" of [forgetful-stewards.md](../forgetful-stewards.md).

**How it showed.** A fleet of seven is put back and boots. Each node in turn is stopped, declared with `put-back --node-dir` and started, and each member is away for 13 s. The old ledger lived on, and a link was booked to 111%.

**Cause.** A silent member is replaced after 10 s, and its successor copies the old ledger. A leader heard a declaration only in answer to its own messages, and sent none to a member that it had removed.
The same mistake was in two more places: a declaration on a disk that held only a tombstone, or a damaged log, was not kept at all.

A model tester of the operator's tools found another form, with `earlier-put-back-hides-later.py`. The ledger kept one doubt, so one that an earlier declaration had begun hid those of voters who had joined since, and a link was booked to 108%.
`TestAnEarlierDeclarationHidesNoneOfLaterVoters` in `ledger` covers that.

**Fix.** The ledger notes its voters. When they change, the old set becomes a `Doubt` that lasts for `max_ttl + lease`, and a declaration counts against every such set. The leader asks the former voters once a second.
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

## Half of a set is not most of it

A model tester of this fix found that one declaration destroyed a sound steward, with `one-put-back-voids-sound-steward.py`. Three edges had handed `core-s1` to one steward machine, and `put-back` for the last edge to leave left no replica.

**Cause.** The move passes through the voters {edge, machine} for about 100 ms. A doubt needed a majority of its set to stay believed, which is both of two. But all that matters is that the believed share a member with every majority, and half of an even set does.

**Fix.** A doubt needs half of its set, rounded up. Odd sets are as before.

That alone would have opened a hole. Voters that only grew left no doubt, and three that grew to four and then shrank were covered only by the strictness of the even set. The tester had also read that a cluster which is put back, grown and only then
declared keeps its old ledger, and a unit test confirmed it. So every change of voters now leaves a doubt. `TestItTakesMoreThanHalfOfARecentSetOfVotersToVoidALedger` in `ledger` has two cases that fail without each half.

**Cost.** For `max_ttl + lease` after a steward has grown, declaring most of its earlier members costs a refounding. If it had one member, that is one declaration. A declaration has no date, so "put back, then copied by the others"
and "copied, then put back" look the same, and the first overbooks.
