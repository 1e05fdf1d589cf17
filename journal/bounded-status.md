# What an operator's call may cost

One `status` took a cut-off edge from 40 MiB to 480 at 1,000 edges, and to 4.5 GiB at 10,000. Each steward had its own search, whose
last circle asked every node at once. A scripted fleet of 10,000 edges and 41 stewards counted 421,687 questions for one call.

There were four causes, and a limit on goroutines alone would have mended only the second.

| Cause | Change |
| --- | --- |
| The work was stewards times nodes. | One search serves all stewards. A node is asked once what it knows of them all, and that answer also gives its health and counts towards the reach. |
| All questions went at once, for each caller. | A question takes one of a node's 32 turns (64 on a steward machine) until it is answered, or for 150 ms. A plain limit of 64 would make 10,000 silent nodes take four minutes, and one of 1,000 would time out live ones behind their handshakes. |
| A question that was given up left its dial running for up to 10 s. | The transport ends a dial that only abandoned calls wait for. |
| Even a healthy large fleet's books, or a connection to each node, are too much for an edge. | Past 128 nodes an edge passes the whole call to a steward machine. Only two answers about the cluster are being made or encoded at a time. |

Peak memory of one edge that runs alone, before and after `status`, in single runs on a busy 32-core machine:

| | Peers refuse | Peers are silent |
| --- | --- | --- |
| 1,000 edges, the first three changes, 512 nodes asked | 42 to 60 MiB | 40 to 62 MiB, in 8.3 s |
| 1,000 edges, about 128 nodes asked | 42 to 51 MiB | 40 to 49 MiB, in 6.3 s |
| 10,000 edges and 400 machines, likewise | 101 to 101 MiB | 111 to 113 MiB, in 6.7 s |

The first row was the wrong guess that one budget suits all nodes. An edge that reaches no machine can only say that it is cut off, so
asking more nodes tells nobody anything. The first three changes were not measured apart. A healthy fleet of 10,000 was only scripted, and not run.

## Not asked is not gone

A budget makes a third state: a node answered, had its whole time and did not, or was not heard out. Only the second is called silent.
A steward whose possible hosts were not all asked gets no advice to refound it, and a survey that runs out of time fails rather than list the rest as unreachable.

## Half of the fleet is dead

From inside, that looks like being cut off. `status` tells them apart by finding that the addresses refuse connections, which a page cannot do. So the node now reports
which peers refused it, and the page goes by that. A firewall can refuse too, so the page says so, and the node's own verdict stays the cautious one.
