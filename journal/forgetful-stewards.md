# How a steward that has forgotten is found out

Raft assumes that a majority remembers. Members that go back together pass each other's probes, so only something outside the group can object.
The edges can: each has been told of the commits that concern it.

## What an edge keeps

For each steward, one `Witness`: the number of the last **promise** that it was made (a check-in, a grant or a renewal), and a Raft entry that was committed by then.
It goes into the boot mark at once, and into the log with the next frame, so it is as durable as any admit that rests on it. An idle edge [writes a frame for it](bugs/idle-witness-is-forgotten.md). Backups' copies carry it.

## Two lines

1. **Before anybody leads.** Every node adds its entry to its answer to a probe, where it raises the vote floor. A lone member already canvassed every node. Now a probe also asks up to 64 of the steward's edges
   whenever the members that needed no recovery do not share one with every majority, and waits for them for at most a second.
2. **At any time after.** Every message to a steward names the edge's last promise. A leader whose ledger lacks it proposes `Refute`. Once that commits the ledger is void: its replicas tell the edges to stop spending, and discard themselves.

A deposed leader also lacks later promises. It cannot commit, which is why the evidence goes through Raft and is not acted on directly.

| Evidence for the second line | Verdict |
| --- | --- |
| Use above quota in a report | True of an honest edge for a moment after a new class limit or a reclaim. And it says nothing of slack or of a horizon. |
| The Raft entry | A forgetful group reuses the same terms and indexes, and a compacted log cannot be looked up. It will do for a probe, before anything new is committed. |
| The horizon and the totals | A closed run's offer lowers the horizon, so a late report would void a sound ledger. |
| **A number for each edge that only that edge's own requests raise** | Nothing else that the ledger commits can catch up with it, and it never falls, so there is no false alarm. |

The whole ledger becomes void, and not one link. What one edge proves is that the books went back, and any other link may have lost a grant to an edge that is silent. A refounding already knows how to go on from there.

## Declared in turn

`put-back` on one region after another emptied each member, and the others, which had gone back as well, copied the old ledger to it. A tombstone now keeps the declaration, and the leader commits it before it removes the member.
For `max_ttl + lease` the ledger counts declarations against the voters of the first one, so in turn is the same as at once. Refusing a partial TARGET would have left an interrupted `put-back all` open,
and voiding at the first declaration would have made one edge's put-back cost a refounding.

The first version passed the case, but with 50 Mbps admitted after the last declaration: edges carried slack from the void ledger into the refounding. That is why a void ledger tells its edges to drain.

## What is left

Take a blackout of most members, after which edge X does not answer. In one history X is dead. In the other the members were put back, and X is cut off with a grant that they have forgotten. Any edge that was promised
anything since the snapshot tells the two apart, and an edge in touch renews at least once in each renewal period. If no such edge is heard, the histories are the same to every node that is. The only safe course would be to freeze
every link of a dark edge after each blackout, until its horizon. We did not: a region's loss with a power cut would then stop all refills for hours. The steward stops as soon as X is heard.
A fleet that goes back whole, edges included, still needs `put-back`.

If more than 64 edges share the steward and the snapshot is younger than a renewal period, the first line can miss the only witness. The second then acts on its first report, a moment after the election.

A clone of a lone member that is so fresh that nobody has been promised anything since passes the first line rightly. The nodes that it canvasses [bar its original](bugs/lone-member-cloned.md).
