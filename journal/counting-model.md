# A model of the counting rule

## The problem

The two earlier models have one capacity, one ttl, no classes and no Modify. Every wrong answer found after the last release needed one of those to change, so neither could have shown it.

## What was built

Adding those to `recovery.pml` was not tried: it already needs twelve partial searches. `counting.pml` drops what the other two cover (messages for grants, boot marks, witnesses) and keeps only amounts and deadlines.
It asserts the invariant after every step, at every future instant, so a broken rule shows where it is broken. Removing a rule is found within 75 to 550,000 states, where the whole searches take 0.6 to 4.2 million.

## Wrong guesses

All four false alarms were in the statement of the property, and each taught something about the rule.

| The model said | Why |
| --- | --- |
| A declaration raised a limit above its capacity | An edge held more of the limit than of the link, and I had counted the smaller. Quota of a limit is a right to spend even while the link's is lacking. |
| An admit overfilled a lowered link after a refounding | The old steward had committed a keep that the edge never heard of. I had counted the larger of use and quota, but what was kept flows on top of both. Only the unknown fence covers it, so that edge must still count as fenced. |
| Granting to an edge with an older plan was harmless | An edge learned the plan with every statement. They travel apart, and then the rule is needed. |
| Returning a limit's seed was harmful | It is, if the edge does not know the limit. That became a rule with a switch of its own. |

Setting restored reservations aside while they are being kept could not be shown to matter, because this model has one steward. `recovery.pml` covers it with two.
