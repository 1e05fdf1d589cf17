# `retire` forgot exports

**Found by** model testers, and a model's review of the design.

**How it showed.** An edge was retired, and the export then got none of its last 200 or 1,000 events and exited with 0.

**Cause.** Not knowing of an export counted as there being none.

**Fix.** One for each way of not knowing.

| What happened | Now |
| --- | --- |
| The edge was silent, and the node that remembered its last answer restarted. | That memory is gone. Only the edge's present answer shows that an export is done. |
| Each edge got a new disk in turn. | The 16 oldest edges and steward machines trade names, at each start and for each new name. |
| The file of names could not be read. | It is awaited as `further-exports`, read again, and not written over. |
| An export had not run for a week. | Its name goes only when a new one needs its room. |
| NATS was down at the export's start, so it reported to no edge. | Followers start without the target. |
| A copy of the state file ran at the same path on another host. | The first host's name stays only beside the same lock file, by inode and birth time. A container with a lasting volume keeps its name. |
| Another token reported under the export's name. | Reports are filed by token. A revoked token's entry yields to a valid one's. |

Names in the plan would be committed before any answer, but a read token could then change its version under an operator's command.
I first dropped the vetting node's memory with nothing in its place, and an existing test showed that a name may be known only to the leaving edge. So vetting spreads those names too.

**Cost.** A dead edge's retirement needs a flag if there is any export, and a trial must be abandoned at each retirement. Up to 32 nodes connect to each other. Tokens are told apart, and names pushed, only from feature version 7.
A clone of a whole disk, or a host with the same name, still passes for the original if it has the same token. Below feature version 6 nothing waits: refusing would trap a cluster that must retire a dead edge to finish its upgrade.

**Tests.** `internal/serve/operator/exports_test.go`, `TestAStateFileKeepsItsHostOnlyWhileItIsNoCopy` and `TestRetireWaitsForAnExportWhoseTargetHasNeverAnswered`.
