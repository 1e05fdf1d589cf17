# Known issues that nobody had tried to fix

Some rows of the known issues had neither a fix, an argument nor an attempt. Most were one line of a report, with no test. Each was staged first, where that was possible.

## Fixed

| What happened | Cause | Fix |
| --- | --- | --- |
| After `retire STANDBY --disk-lost`, the edge's own node discarded sound replicas. | With no partner in the plan, a steward that had heard past its log was proof that its disk had gone back. | An edge that has ever had a standby leaves that verdict to home, which knows who should have had all. |
| A stolen key hid a clone from a wiped node, and a link was granted twice. | The node kept only the highest bar that it was told. The original had it drop that one as false, and the clone's was gone. | It keeps every answer to its inquiry. |
| `GetLink` left out a silent deputy's holders. | It skipped the error. | It gives `unavailable`, as it does for a link that has not moved. A flag on a partial list would be unknown to released callers. |
| Both halves of a pair passed `/healthz` after a cut. | The leader failed it only when it refused calls, at 1 s, and the standby takes over at 0.6 s. | It fails from 0.5 s. Calls still wait the full second, since home may yet answer. |

The first test passed before its fix. A replica that has met a live leader in the same process is not set aside, so the story also needs a reboot, and a home that answers after another steward.
The price is that such an edge, if its disk has really gone back, stops its replicas only once home has answered. A paired edge already pays that.

[Large plans](plan-changes.md#later-no-whole-version-to-trim-the-logs) and [Rx's older terms](diameter-rx.md#calls-of-a-lost-tail) are in their own entries.

## How `status` misdescribed a pair

The report had kept no details. So three real edges and a standby went through 18 sequences of kills, stops, pauses and cuts, and `status` was read 3 and 18 s after each.

| It said | Although | Now |
| --- | --- | --- |
| That a half leads | It had just asked that half in vain. The stewards had yet to notice. | The half's silence counts first. |
| That a half waits for its backups | It waited for the other half. | It names that, and says to power it up. |
| In `status EDGE`, that the edge does not answer | Its standby did, and was waiting to take over. | It shows the standby's word. |
| That the other can take over | Home had no majority. | It states the condition. |
| "Not paired with its standby: the other machine does not answer" | The standby was the one that led. | The reason follows the leader's name. |

## Undone: recalling hinted quota first

A steward serves retries, then hints, then the edges' idle bands, so a hint gives way to a request but not to idle slack. Two ways to put hints last were built.
Both cut a hint down to what is free beyond two large requests for each sharer. These are false rejects in 306,000 requests, with `headroom sim --scenario evening --edges 100 --duration 25s --hint 30ms` on seeds 21; 22.

| Hints give way to the bands | All requests are hinted | Every second one is |
| --- | --- | --- |
| Never, as shipped | 0; 0 | 279; 1,549 |
| Once any edge has lacked slack for a retry | 0; 0 | 291; **2,270** |
| Always | **309; 2,123** | 321; 2,074 |

I expected the second to help the callers without hints by more than it cost the others. But hinted slack is about to be used, and a band's only may be. The third also fails `TestAHintFetchesAnyRateThatFits`.
The hints of a caller that is [doubted](hints.md#the-design) do come last.

## No fix

- **A stream ends at its leader's clean stop.** It belongs to a connection of the process that stops. Forwarding it would only keep that process running, for as long as the caller likes. So somebody must open another, and `not the leader:` says that this is safe.
- **A stolen key says that its edge is still moving a class, or has stranded reservations.** An honest edge says the same, and only the edge knows its reservations. The first is bounded at 3 s, and the second by the links that it could hoard anyway.
- **A wiped node hears only from a clone's original and a stolen key.** To it that is the only machine and an honest edge, with the rest dark.
