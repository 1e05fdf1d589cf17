# Routes from an inventory, and rehearsing a change

## The problem

An operator's trial on a real map of 40 edges needed a script to write the topology, and 400 nodes came to 40,000 lines. One fixed `protect` list per path was wrong in 46 of 132
single cuts, because real routing reconverges differently for each cut. Twenty channels refused 675 of 800 viewers on a link that carried 160 Mbps.

## Where routing lives

| Option | Verdict |
| --- | --- |
| Edges compute routes from the inventory and the links that are down | It puts Dijkstra and the whole graph into the core and into every edge's memory, just as the plan is being cut down to what one edge needs. Not built. |
| Several `protect` lists a path | It is still wrong for two cuts at once, and each list makes its edge a sharer, which makes links thin. Not built. |
| A command that prints an ordinary topology | Chosen. The core only has to move reservations when a path changes, which it needed anyway. A cut costs an `apply`, and so needs the steward that orders plans; `link-down` remains for when that is away. |

## Equal-cost branches

The graph library can list all shortest paths, but a ladder of n squares has 2^n of them. So the library gives only the distances, from one virtual origin before all of a service's
sources, and a walk back from each edge collects the links on which the distances differ by exactly the metric. That is linear in the path's links, and handles parallel circuits, which
the library's simple graph cannot hold. A naive twin that walks every simple path agrees on 300 random graphs.

One run on a loaded machine, with parsing and printing: 0.24 s for 1,000 edges and 5 services, 1.7 s with 50 services, and 3.5 s for 10,000 edges with 5. The aim is 2 s for 1,000 edges.

## What an isolated edge gets

Keeping its old path would go on admitting over a dead circuit. An error would stop the operator from applying a real cut. So the path is left out, with a warning, but only under `--down`:
in a whole network the same thing is a mistake in the file. A line-up that no longer fits a circuit is treated alike, and leaves the link 1 kbps.

## The dry run

Listing every reservation would be exact, but is 15 million records at full size. The edges keep a sum for each route instead, and the command moves those sums by progressive filling, class by class,
for twenty rounds, since what moves away frees room. The first draft counted a channel once for every route that it took, which is 4,000 times over on an edge with a path for each home. The sums
are now scaled down to what the edge's groups take together. The result is the bandwidth that is lacking, and not which reservations strand.

A real `apply` runs the same rehearsal when a path changes, and asks only if something live would strand. Asking at every changed path would have made `--yes` a habit. Lowering `max_ttl` always asks, because
an edge does not know what ttl a caller will renew with.
