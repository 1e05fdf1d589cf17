# A surplus of refusals goes back

## The problem

A steward chooses who gives way from what it knows then, and a refusal lasted for as long as the link was over its capacity. So a session that had been refused expired even if its room was no longer needed. That happened when a larger one had to go for another link, when an edge returned, and when callers who were to stay hung up.
[The first design](giving-way.md) had dismissed pardons, since a refusal that does not last lets every session renew in turn.

## The rule

A pardon comes only from room that nobody needs: the capacity, less all that stays, less the cushions and whatever fences and silent edges hold. So it never has another refused in its place.

- A census says how small the smallest refused reservation of each class is.
- The steward offers the surplus to the edges that could use it, the important classes first. An offer names how much of the class may stay in all, so a repeat offers nothing more. An edge that has had an offer keeps its place, since it may have used it already.
- A refused reservation renews if it fits the offer on every link that it was refused for.

## The options

Only the last row was built.

| Option | Outcome |
| --- | --- |
| Pardon from whatever the lesser classes could give up | It is the rule's letter, but each pardon ends another session, up to a ttl later. |
| Pardon on links that stranded reservations wait for | Their claims dip while they move. A session would be renewed, and then refused again. |
| Offer in proportion to what each edge has refused | A part can be too small for any session, while the whole would fit one. |
| The true surplus of a lowered link, to one edge after another | In the story of 90 sessions of which 60 are refused and 10 others hang up, exactly 10 come back, and no other is refused. |

**A wrong guess.** The first form failed the story of two links. A session that the detour refused counted as going on the core only while the core still asked for refusals, so the core never saw a surplus. It now counts on every lowered link that it crosses.

Chaos also caught a census that depended on the order of a map, since a refused member of a group can free nothing.

## What it costs

It needs feature version 9. A census has one more figure for each class that has refusals. A pardon can keep a link over its capacity for longer, if the session that goes in its place expires later.

## What stays

The first refusal is still in vain, so only a caller that tries again gains. Groups and links that the stranded wait for get no pardons. An edge whose refused callers have given up keeps its offer until their reservations expire.
