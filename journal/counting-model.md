# A model of the counting rule

## The problem

The two earlier models have one capacity, one ttl, no classes and no Modify. Every wrong answer found after the last release needed one of those to change, so neither could have shown it.

## What was built

Adding those to `recovery.pml` was not tried: it already needs twelve partial searches. `counting.pml` drops what the other two cover (messages for grants, boot marks, witnesses) and keeps only amounts and deadlines.
It asserts the invariant after every step, at every future instant, so a broken rule shows where it is broken. Removing a rule is found within 75 to 1.4 million states, where the whole searches take 0.5 to 4.2 million.

## Wrong guesses

Each surprise was a fault of the model and not of the rule, and each taught something about the rule.

| The model said | Why |
| --- | --- |
| A declaration raised a limit above its capacity | An edge held more of the limit than of the link, and I had counted the smaller. Quota of a limit is a right to spend even while the link's is lacking. |
| An admit overfilled a lowered link after a refounding | The old steward had committed a keep that the edge never heard of. I had counted the larger of use and quota, but what was kept flows on top of both. Only the unknown fence covers it, so that edge must still count as fenced. |
| Granting to an edge with an older plan was harmless | An edge learned the plan with every statement. They travel apart, and then the rule is needed. |
| Returning a limit's seed was harmful | It is, if the edge does not know the limit. That became a rule with a switch of its own. |
| Keeping out of a known fence overfilled a lowered link | The ledger lets that through without asking for a fit, or one lowered link would block the renewals on every other. The fence held a grant that the lost machine had not heard of, which I had left out of what that machine could spend. The sum of the charges does not rise, and the link shows it as still to drain. |

Setting restored reservations aside while they are being kept could not be shown to matter, because this model has one steward. `recovery.pml` covers it with two.
