# A released id can be admitted again after a lost disk (open)

Found by model testers: `kb3-released-id-revives` in ../shared/bugs/record, and `kb4-released-id-through-new-steward` in ../shared/bugs/known.
A cut-off edge confirms a Release and loses its disk. Five seconds later a repeat of the Reserve is admitted. Nothing is overbooked: the repeat takes new quota, or the fence covers it.

## No fix keeps the edge admitting

Take two histories. In one, a cut-off edge admits and releases an id, and its disk is lost. In the other the id was never used. Every survivor holds the same bytes in both, and the next Reserve of that id must be refused in the first and may be admitted in the second.
So either a Release waits for a backup, which the brief rules out, or the replacement refuses every unknown id until a minute after it started. It cannot count from the loss, since the old machine may have run until then.

## What was tried

Both trials refuse unknown ids, and repeats of restored ones, for that minute.

| When it refuses | `kb3` | `kb4` | What else |
| --- | --- | --- | --- |
| After any start on a new or suspect disk | Unproven: the case itself needs a fresh id admitted within 15 s. | Still shows | 16 of the simulator's stories fail, which expect a replacement to admit within seconds. So does the setting-up of `ending-one-fence-stops-the-restore`. |
| Only if some node has heard more than the log holds | Still shows, since a cut-off edge's tail is what nobody heard. | Still shows | 6 stories fail, and the same case. |

The first would close the hole, at the price of a minute without admits after every lost disk. It was not kept, because it takes back the promise that an edge in doubt admits from new quota, and all those tests would have to be rewritten around it.
That is a choice between two promises, and it is still open to reverse.

`kb4` adds a wrong proof: all of the edge's stewards are new, so none can say that a run followed the closed log. Putting that start in doubt leaves the same revival. Making it wait for both backups would stop an edge for as long as one is dead. Neither was built.

`TestKnownIssueAReleaseThatNoBackupHadIsLostWithTheDisk` shows the bug, and is expected to.
