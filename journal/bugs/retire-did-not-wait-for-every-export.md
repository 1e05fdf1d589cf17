# `retire` did not wait for every export

Each of these retired an edge with events that the billing export lacked. They were found by asking what an operator does once `retire` says that it waits.

| What happened | Cause | Fix |
| --- | --- | --- |
| A trial export was in the way, so the operator gave `--abandon-events`. | The flag abandoned every export. | `--abandon-export NAME` abandons one. |
| Somebody copied the state file, to see what billing had yet to get. | The name was stored in the file, so the copy reported for the original. | The name has the file's present path. Its host stays, since a container's may change at each run. |
| The edge was added after the export's last run. Nothing ever told of this loss. | Only the retiring edge was asked for names. | The 16 oldest edges are asked too. That also covers an edge that has lost its disk. |
| The drained edge restarted during the wait. | One missed answer made it a dead edge, which waits for nothing. | The node that vets the retirement goes by the last answer. |
| The edge had 32 names already, as any read token can arrange. | A further export was only warned. | It counts as `further-exports`, which is never done. |

A name could also hold a terminal's control characters, and was not quoted for a shell. That matters now that it is pasted into a flag.

The tests are in `internal/serve/operator/exports_test.go` and `verify/doors/export`. Each failed first.

Silent edges and other tokens were [dealt with later](retire-forgot-exports.md).
