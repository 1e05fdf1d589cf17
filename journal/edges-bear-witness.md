# Who knows that a leader cannot reach its edges

A leader cannot tell an edge that it has lost from one that is dead. Only the edge knows, so the edge says so (`internal/core/node/reach.go`).

An edge that is redirected to a leader pings it. After four pings with no answer it tells the other members, twice a second, and they pass that on to the leader over the path that Raft has kept open.
The leader counts the edges that miss each member, and hands over to a member that fewer miss. The edge goes on pinging and telling until it is answered. That keeps the first seat from taking the lead back,
also after that machine has restarted, and the word of an edge that dies lapses in 2 s. Nothing is stored, and safety rests on none of it.

| Option | Verdict |
| --- | --- |
| Members relay between the edge and the leader | It needs no handover, and serves every edge that reaches any member. But an edge would no longer know who leads, it needs a way back to the direct path, and the accounts' messages would have a second route. Not built. |
| Hand over when most edges are silent | A dead region looks the same, and one edge that is turned away, as by a wrong clock, would never be served. Not built. |
| Hand over when followers keep getting calls | An edge that can send but not hear would move the lead round for ever. Not built. |
| The former leader remembers whom it missed, and pings them | It forgets at a restart, and cannot tell when one of them has died. Not built. |
| **The edge remembers and tells** (chosen) | One edge can move a steward once for each member that it misses, and no more, since a handover needs a strictly lower count. |

If every member is missed by some edge, the lead rests where the fewest are left out, and those edges are cut off as the guarantees describe.

A member that has just died is still named by redirects for a moment, and by idle peers for longer. So an edge drops a suspect if it finds another leader before the fourth ping. Otherwise every election
would leave the edges pinging a dead machine. And a complaint counts only once it has been repeated, because at the end of a partition it can overtake the ping that would have withdrawn it.
