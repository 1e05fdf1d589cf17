# The upgrade forgot an unsynced close

In 2 of about 95 runs, the test that kills a cluster of 36f29d99 and upgrades it found one edge fenced. Its boot mark listed one end, which was none of the log's.

That release puts a closing run's unsynced frames into the boot mark, lists only the last of them as an end, and writes them again at its next start. The migration did not.
When `up` is killed, an edge's standard input closes, and it can begin to stop just before it is killed too.

The migration now adds those frames, and `TestACloseThatOnlyTheBootMarkHasIsConverted` checks that.

## How the cause was established

At first it was only inferred from the mark's shape. So nine idle edges of the release were started with `up` and killed, their boot marks were read, and they were then upgraded.

| Kill | Upgraded by | Runs | Marks with no frame, and how many of those edges broke | Marks with a frame, and how many broke |
| --- | --- | --- | --- | --- |
| SIGKILL to `up`, as in the test | f2056f2b, before the fix | 300 | 2,693, none | 7, **2** |
| SIGTERM, and SIGKILL within 4 ms | f2056f2b | 40 | 261, none | 99, **27** |
| The same | With the fix | 40 | 277, none | 83, none |

The test's own kill does leave such marks, and no edge broke without one. The others with a frame had presumably written it to the log already.
A first staging sent SIGTERM to each edge, and never left a frame in 54 tries: an edge that stops by itself waits for its backups before it closes.
