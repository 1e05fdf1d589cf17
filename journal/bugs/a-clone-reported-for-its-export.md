# A clone reported for its export

**Found by** a model that reviewed the export.

**How it showed.** Two exports had one token, host name and path. `retire` took the faster one's word for both, and the slower lacked the edge's last events.

**Cause.** All that named an export could be cloned with its disk.

**Fix.** Each start draws a random run. A report names it, the 31 before it, and those that this edge was last told. An edge refuses a report that does not go on from the name's last one.
The refused export takes a new name, which spreads and is awaited like any other, and each edge forgets what it said under the old one.
It also takes back any lost tail that it had left out, and counts the edges that it has just found retired as losses.

**Considered.** An edge could keep every end of a fork under one name. But a new edge or a new disk would know only the ends that it had heard, and an operator could not abandon one alone.

**Cost.** A state file that is put back or lost looks like a clone, so its former name needs `--abandon-export`. Each run costs each edge one synced write. The report, the state file and `exports.json` have new fields, which count from feature version 7.

**What no fix can cure.** A clone that has sent nothing since the cloning looks like a backup of the disk, or like no copy at all: every node has had the same messages. Waiting in both would stop every retirement for good.
The same holds at one edge while only one of the two has reached it, and no other edge has refused either.

**Tests.** `TestACloneWithTheSameHostAndPathDoesNotSpeakForTheOriginal` on real processes, `TestACloneOfAnExportDoesNotReportForItEvenAfterARestart` and the two after it, and those in `internal/export/name_test.go`.

**A second reading.** The argument holds: no node has had any message from a clone that has not run.
