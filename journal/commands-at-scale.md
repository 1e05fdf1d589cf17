# The commands at 10,000 edges and 1.5 million reservations

**The problem.** `route` and `topology` took gigabytes at 10,000 edges, `init` grew with the square of the fleet, and `list` held a whole table.

The figures come from `benchmarks/commands`: three runs each, with three threads, on a host whose load was three times its cores. Wall times there mean little, so these are CPU times. The fleet has 30 paths an edge, and only its three steward machines run. `apply` takes a core circuit down, which moves paths at every edge.
The builds took turns, but the figures for the new `init` and `apply` come from a later run, after the last change. Every output is the same byte for byte, except `init`'s, which is random, and the long listings'.

| Command | 36f29d99: CPU s; MiB | Now | At 1,000 edges: 36f29d99 | Now |
| --- | --- | --- | --- | --- |
| `route` | 9.3 to 12.1; 2,704 to 2,984 | 5.3 to 6.0; 183 to 188 | 0.8; 295 | 0.6; 44 |
| `topology` | 8.6 to 11.1; 2,746 to 3,196 | 3.7 to 4.4; 185 to 188 | 0.8; 256 | 0.5; 48 |
| `topology --json` | 2.5 to 2.9; 656 to 784 | 2.2 to 2.7; 193 to 241 | 0.3; 98 | 0.3; 51 |
| `init` | 36 to 42; 253 to 256 | 15.2 to 16.4; 248 to 265 | 1.7; 95 | 1.9; 92 |
| `apply` | 10.3; 445, and two runs timed out | 9.3 to 11.9; 318 to 334 | 0.8; 97 | 1.2; 94 |
| `list` | 8.4 to 9.9; 470 to 526 | 6.5 to 6.8; 61 to 63 | | |
| `list --json` | 22 to 23; 522 to 579 | 19 to 22; 59 to 60 | | |

With 42 paths an edge, near the limit on hops, one run each took 256 MiB for `route`, 250 for `topology`, 449 for `init` and 500 for `apply`. Two other trials of the new `apply` at 10,000 edges failed, because the starved machines had no leader.

## Writing a topology

The YAML library keeps every event of a document. Four entries at a time are now a document, and JSON makes each entry's tree only while it is written. We had expected to rewrite the reader too, but it already takes a file in pieces, and is unchanged.

## Placing

Each choice of a backup, peer or founder weighed every node, and each link that was packed weighed every other. Nodes are now sorted into kinds that cost the same, and only links with a known sharer are weighed.

| CPU s to found 9,000 edges of `evening`; to add 1,000 and remove 500 | Before | Now |
| --- | --- | --- |
| With steward machines, where only the neighbours matter | 22.8; 6.6 | 1.6; 0.9 |
| Without, where the founders took 7 s | 27.0; 5.7 | 1.7; 0.8 |
| In one region, where packing took 16 s | 41.7; 6.7 | 2.9; 0.8 |
| In regions of three edges | 169; 5.1 | 52; 4.2 |

Those are single runs. Their plans, and those of 80 smaller cases from five scenarios, are the same byte for byte, before and after the change.

Two squares remain. Ties are broken by a hash of both nodes, which must be taken for every node that ties. That is about a second at the largest fleet, and any other rule would change every plan and every simulation. And each founder weighs one node of each region. With 3,000 regions the kinds alone gained nothing (192 s); rating all strange regions once gave the 52 s.

What is left of `init` is linear: 40% is certificates, and 27% is reading the file.

## `apply`

| With 42 paths an edge, one run each | CPU s; MiB |
| --- | --- |
| Only collecting at 30% of garbage | 17.0; 616 |
| Only freeing the file's tree, and decoding each plan once | 10.8; 609 |
| Those two, and collecting at 50% | 15.1; 500 |

We tuned the collector first, and that hid a leak. `Parse` returned a pointer into its parser, which kept 118 MiB of the file's tree for the whole command. Each further copy of the plan took 45 MiB. Collecting sooner costs about 40% more CPU, also in a small fleet, and stays because the largest would otherwise pass 600 MiB.

## `list`

An edge lists in the order of its table, so sorting by expiry and streaming exclude each other. Up to 100,000 reservations are printed as before. More go in parts of that size, each sorted. A note on standard error says so first: with 210,000, `list | head` had silently shown others than the soonest. JSON's time is nearly unchanged, since each row still passes through protojson.

## A List by owner

It scanned a two-byte tag for each slot, and took 0.12 ms among 15,000 and 2.1 ms among 1.5 million. `BenchmarkOwners` times the search alone:

| µs, three runs | Among 15,000 | Among 1.5 million | More bytes a reservation |
| --- | --- | --- | --- |
| Tag by tag | 13 to 16 | 1,240 to 2,170 | |
| The tags' low bytes in an array of their own, by `bytes.IndexByte` | 4 to 6 | 270 to 320 | 0 |
| A chain for each tag (`experiments/owners/chains.patch`) | 0.3 to 1 | 7 to 10 | 8 |

The second was kept, so **the cost still grows with the table**, by 0.2 ms a million. Chains would add 12 MB at that size to speed up a rare call, and their cost to a change was within the noise. They also have no order that a page's cursor could name, so a large owner would need the scan as a second path.
