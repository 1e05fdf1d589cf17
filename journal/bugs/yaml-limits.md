# The YAML reader's limits missed one shape, and the writer ignored them

**Found by** a model tester: `one-line-eats-memory` and `printed-topology-is-refused` in the `guards` cases.

**How it showed.** `check` took 1.1 to 1.3 GiB for a file of 8 MiB that was one line of quoted words with no commas. And `apply` refused what `topology` printed, for an edge with 7,500 long paths or a label that held `%TAG !`.

**Cause.** The count that refuses a file before it is parsed looked only at separators. The writer did not apply that count, and the search for a `%TAG` directive matched in the middle of a line.

**Fix.** The count is the largest of the separators, the pairs of quotes, and the aliases, anchors and tags. Adding them up would have refused sound files near the limit, which have a separator and a pair of quotes for each value.
The file above now takes 39 MiB. The writer counts what it has written, and prints JSON if one entry is over the limit for YAML. A directive must begin a line.

**Tests.** `TestAListWithoutCommasIsRefusedCheaply` and `TestWhatIsWrittenCanBeRead`, in `internal/config/topology`.
