# Two chaos seeds ended with no leader

A sweep of `headroom sim --chaos` at cadb773 found seeds 20000035740 and 880200002892. In both, a steward had no leader a minute after the faults had ended.

## One cause in both

A node had been given to a new machine while the old one still ran. Both got the leader's messages, and the one that had never held a replica answered that it was gone. The leader removed a sound member on that word.

- In the first seed it removed and invited the node over and over. The leader was then wiped, just after one more removal, which a follower held but did not know to be committed. That follower counted two lost members of four.
- In the second the removal of a sound member was in the log when two others were cloned, and so put on trial. Three of five were sound and answering, but only two of the four that were to stay.

Now a node's word that a replica is gone counts at once only if the node knew that replica as a member. Otherwise the member must also have been silent for 700 ms.
Both seeds pass on cadb773 with that change alone. Any change redraws a seed, so the evidence is the traces, and `TestAMemberIsNotRemovedOnTheWordOfAMachineThatNeverHeldIt`, which fails without it.
It costs up to 700 ms in replacing a member whose disk was wiped.

## A second cause in the first

That steward had truly lost its majority, so the simulated operator should have refounded it. It went by the survivor that had applied most, but a change of members is no operation of the ledger. Two survivors tied,
and it picked the one with the older members. `status` broke the tie in the same way, and could have counted too few lost members to name `refound`. Both now go by the index of the roster.
With only that changed, the seed replays to the same point on cadb773, and passes. `TestStatusGoesByTheLatestMembers` shows it.

Our first guess for the second seed was also the operator, who never attests. But `attest` there would have vouched for two clones, to mend a removal that should not have been proposed.
