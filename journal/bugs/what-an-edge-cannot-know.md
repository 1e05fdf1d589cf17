# Wrong answers that follow from deciding alone

**Found by** model testers, who listed them from the documents in their lists of known limits (KA7, KA12, KB13 and KP2) and of promises (G11). They had no tests.
Each now has one that is expected to fail, in `internal/lab/sim/rig/undecidable_test.go`. For all but the last, two histories give the edge the same state and the same request, and call for different answers.

| How it shows | The two histories | What could separate them, and why it is not built |
| --- | --- | --- |
| A machine that is forked with its memory spends its quota twice. | The edge is cut off and was forked, or is cut off and was not. Promise 3 obliges it to admit in the second. | A hypervisor's generation counter. Not every hypervisor has one, and no container does. It is read before the answer and the fork can fall between, so it narrows the hole and does not close it. It was not tried. |
| A cut-off edge admits on a link that was declared down, and takes a token that was revoked. | The order was given during the cut, or was not. | Only a message, which promise 3 forbids it to wait for. |
| A `Modify` with no `revision` undoes a later one. | The caller asks for 5, 10 and 5 Mbps, or asks for 5 and 10 and the network repeats the first. | The revision. Demanding one would break every caller of the fifth release, although most never repeat a call. |
| A `Reserve` that is over a minute late revives its id. | The caller uses the id again after its dead minute, as the API allows, or the network held a copy. | Remembering every id for ever, which no memory can. |
| A thin link rejects while it is empty. | Twelve edges take turns at half of the link, in one order or another. Only two can hold a half beforehand. | A message, which is what `wait` permits. |

**The Release of an unknown id** gives `unavailable` after a clean start until both backups, or all stewards, have answered. The guarantees say that one steward and one backup are enough, and for a live id they are.
With only those, a later start from the same closed log can hear from the other backup and the other steward, neither of which knows of this run. It would admit the id within its dead minute.
Acknowledging the Release would then be a wrong answer, where the refusal only costs time. The promise was first reworded to cover live ids alone. That hid a shortfall, so it stands as it was, and this is listed as a known issue.
