# A reservation follows its path

## The problem

An operator's trial on a map of 40 edges found the books parting from the wire in three ways. `apply` with a changed path left every session on its old
links, where it could not be renewed. After `link-up`, 2,638 sessions stayed booked on protection while routing had reverted, so 1,800 Mbps were admitted for a
1 Gbps link. And a new viewer was refused on the mended link, since its channel was booked on the other. [Fibre cuts](fibre-cuts.md) had chosen the second on purpose:
"only the operator knows when traffic is switched back". That was the wrong default. An IGP reverts by itself, and an operator who does not revert can put off `link-up`,
whereas one who does had no command at all.

## The rule

A path has current links, a function of the plan and the links' states (`Path.Current`). A route whose links differ has a *home*, and the mover takes its reservations there.
The cut, the repair and the reroute are then one case, and `detour`, which knew only of cuts, is gone.

| Question | Choice, and why |
| --- | --- |
| May a reservation that does not fit renew on its old links, which are up? | No. Its traffic is on the new links, so renewing would keep them overbooked for ever. |
| What does an Extend do while the move is pending? | It goes home itself, as a Modify by path would, and may use its own class's claim. Rejecting it until the mover arrived was simpler, but a restored reservation is never moved by the mover, and could then never renew. |
| The path is removed | The reservations stay, since the path may only have been renamed. They are stranded once a link of theirs leaves the edge's paths, so the caller hears of it before a renewal fails. |
| A capacity is lowered below its use | Renewals still succeed. Refusing them while the steward says "draining" would end sessions by expiry and not by class, and would end all of them if a dead edge held the excess. |
| Two links that are both full change places | Nothing moves, as each move needs room first. At 90% full they trade in rounds (`TestTwoPathsThatChangePlacesTradeTheirLinks`). A swap in one step would need both stewards to agree. |

## Renames are moves too

A rename used to change a route's names in place, so `List` changed with no event. Giving events afterwards would need a record of who has had one, which a
compaction in between would lose. Names are now part of a route's identity. A reservation keeps the old ones until the mover rewrites it, with its event, so the log
itself says who is left, and a follower of events equals `List` at every instant. That also removed the need to restate entries after a rename.

## Lazy binding, and moves by need

A change used to rebind every route and plan one move for each, and every millisecond went through all moves. With 9,000 paths that alone filled the core. Now a change only
counts up a binding. Routes are bound on use or by a sweep, and all routes that lack the same shares are one move: a cut under 9,000 homes is one move, not 9,000.
Claims are kept as running sums.

A channel is in the load of every route that it takes, so ten channels of 8 Mbps over 4,000 homes claimed 320 Gbps of the protection link, where they need 80 Mbps.
The claim of all groups on a share is now capped by what the edge's groups take in all, less what flows there already.

## A bug that this uncovered

`TestRoomThatIsFreedInPartsAtSeveralEdgesMovesAStrandedReservation` began to fail on every seed. I suspected the new claims. The cause was in the steward: a report that only
lowered use could make a want fit without starting an allocation. The old mover hid it, because its first report said that any amount was of use.
