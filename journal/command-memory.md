# Memory and disk of `check`, `init` and `list`

Peak resident memory, one run each on a busy machine.

| Input | Before | After |
| --- | --- | --- |
| `check`, a mesh of 400 edges in 4.5 MiB of JSON | 1,073 MiB, 3.4 s | 237 MiB, 0.7 s |
| The same in YAML | 209 MiB | 233 MiB |
| The same JSON, cut short | 1,070 MiB | 171 MiB |
| `check`, 18.6 MiB, the largest such mesh that is valid | 4,292 MiB, 13 s | 893 MiB, 3.2 s |
| `check`, 30 MiB, refused | 6,536 MiB, 22 s | 124 MiB, 0.2 s |
| `list`, 1.5 million reservations | 1,167 MiB, 24 s | 403 MiB, 8.6 s |
| `list --json`, which now has four more fields a reservation | 2,208 MiB, 15 s | 415 MiB, 20 s |
| `init`, 4,000 edges, on disk | 12 GB | 99 MiB |

**`check`.** The guess was that the YAML library's tree was to blame. It is only a fifth: the same network in block YAML took 209 MiB. A document that begins with
`{` might be one long mapping key, so the scanner holds every token until the bracket closes. Valid JSON now goes through `encoding/json`, which also reads the
escaped emoji that YAML refuses. Other bracketed files get a `--- ` put in front, after which no key can start. The library has no public event stream, so the tree
itself stays, at about 50 times the file. Counting separators first bounds it. Left alone: a bracketed list as a block list's item is still held whole, and
a file made for that purpose, with 4.4 million values in one such list, took 5 GiB to be refused. No topology has that shape. [Both were fixed later](large-topologies.md).

**`init`** wrote the plan into every node's folder, which is quadratic. Compressing it would only divide that, and a plan cut down for each node would be a new format.
The folders share one file by hard links, and a copy to another machine takes the contents along.

**`list`** sorts by expiry, so it must hold everything. It now keeps 56 bytes and an id for each reservation, and works out its columns in a first pass, in place
of a table writer that held all the text. The JSON's time goes to `protojson`, and was left.
