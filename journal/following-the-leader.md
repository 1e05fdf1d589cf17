# Following the leader of a pair

A [takeover](standby.md) is worth only what callers get from it. A client knew one address, and took 20 s to give up a silent connection. A gateway took 10 s.
The aims were no failed call at a clean stop, service within 100 ms of a crash, and within 700 ms of a silent death.

The design is that of 17c7af15, which never landed. This entry has its reasons, what had to change for today's tree, and today's figures.

## How a caller finds the leader

| Option | Verdict |
| --- | --- |
| The half that stands by forwards calls | Not built. It does nothing for a caller whose address is the dead machine, and adds a hop that nobody sees. |
| A floating IP address | Not built. It needs privileges and one subnet, and is a second election beside home's. `/healthz` can drive one. |
| Try the other half after a time-out | Not built for the Go client. A call may rightly wait 10 s for quota, and a watch for ever. |
| Poll the other half while calls are open | Not built. It takes ten polls a second for each watcher of each edge. |
| Each half holds one `GetLead`, and answers when its lead changes | Chosen. The news comes at once, from the half that lives. It costs a call to each half every 5 s. |

A leader that is cut off or paused still says that it leads, so a claim is its run number, and the higher wins. The standard health service has no such number.
It also calls a fenced leader unhealthy, although callers must reach that one to release.

The gateway has no tracker of its own, and reads its `Fleet`'s. Standbys are nested in the directory, since a released client would take a listed one for an edge, and export its events twice.

A client that is given one address must also learn of a standby that is added later. An edge without one holds the client's question until its plan names a partner, so it pays one idle call for each client and no traffic.

## What is sent again

Only what provably had no effect: a call that was never sent, or one that was refused with `NOT_LEADER`. That is a reason of its own, because a plain `unavailable` may hide a record that is still being synced.
A `Stream` sends such operations again in their order, with their first dates. After a silent death it breaks, since a repeated Reserve and Release would answer `failed_precondition` for a Reserve that had succeeded.

A clean stop has three moments that could fail a call.

| Moment | Remedy |
| --- | --- |
| The new leader has yet to check in, and would reject with `CATCHING_UP`. | Its daemon holds requests, in order, for at most 1 s of the takeover. |
| A batch has its errors inside a 200, where no proxy looks. | One that missed the leader altogether fails whole. The Go client sends the rest of any other again. |
| A closed connection says nothing of its last calls. | The old leader goes on refusing until the other half leads, and for 500 ms more. At first it was [only the 500 ms](the-third-check-of-0.9.0.md#a-clean-stop-refused-calls). |

## When to give up on the old leader

The earlier client waited 100 ms after the other half's claim, for the old leader to say that it had stepped down. That was a guess, and it was wrong both ways.
After a silent death nothing will come, so it added 100 ms to every stream's gap. At a clean stop, a process that is stalled for longer would have its last calls failed.

The new leader knows which it was, since it either continues a closed log or a mirrored one. `GetLead` now says `handed_over`. With it the old leader has 2 s, and without it a leader that still claims the lead has none.

## What changed since 17c7af15

- A refusal is known by its `ErrorInfo`, and no longer by the start of its message.
- An order to give up the other half names the newest run that the operator was shown, in its basis. The core refuses it once a later run is known.
- A command took the first half that claimed the lead. A leader that is cut off from its peers, but not from the operator, could win that race. It now hears both, and takes the higher claim.
- The gateway vetted a new token at the edge's own node, so each new token would have waited a second while that was silent. It now asks the leader.
- `export --rejections` is new, and its feed is each process's own. The half that stands by refuses it, so the export follows the leader, and tells of the gap at a takeover.
- The bench's `json` transport follows the leader, through the Go client's `Line`.
- The trial judges events too, and tells the judge of no fault. The judge excuses a lost disk of a pair whose other half had a fault within seconds, which in this trial is always.

## Measured

`go run ./verify/doors/pair/takeovers -binary BIN` gives a paired and a lone edge 6,000 reserves a second each, with releases. One request in ten crosses a link that has room for two thirds of them, so a leader that forgot an admit would overbook it.
A trial has up to 18 takeovers in a drawn order, and every second trial has trusted disks. The time to service is the longest gap between two admits.

### The first long run

It had four cores of a machine with a load average of 30 to 100, and the client still had its wait of 100 ms.

| Fault | Takeovers | Median | Longest |
| --- | --- | --- | --- |
| Kill | 32 | 47 ms | 62 ms |
| Lost disk | 33 | 46 ms | 98 ms |
| Clean stop | 32 | 38 ms | 56 ms |
| Pause | 33 | 691 ms | 750 ms |
| Cut | 33 | 702 ms | 774 ms |
| Power loss | 33 | 697 ms | 747 ms |

Of 5,116,381 admits none was lost or revived, every request's events agreed with its answers, and the tight link was full and never over.

**That run failed at its 197th takeover,** with "the clean stop refused 4 reserves". The record was not kept, so the cause is inferred from the logs. The trial was behind its schedule, and killed the next leader about 20 ms after the halves had paired.
A round ended only then, and was charged every call that was sent before its end, so the clean stop got those that the kill caught in flight. A call now goes to the next round if it was sent in the last 100 ms before that began, and was still unanswered. The error also shows the call.

### What `handed_over` gains by itself

On a quiet machine, three runs of six takeovers each went by turns with and without it.

| | The nine silent deaths | The six kills | The three clean stops |
| --- | --- | --- | --- |
| With the wait of 100 ms | 636 to 732 ms, median 701 | 22 to 42 ms | 21 to 39 ms |
| With `handed_over` | 546 to 628 ms, median 581 | 21 to 45 ms | 19 to 27 ms |

What is left of a silent death is the six beats of 100 ms for which the standby listens.

### The second long run

It was on 86d4cb47, with the same seed, on four cores of a machine with a load average of 30 to 50. Builds and tests shared those cores for its first minutes.

| Fault | Takeovers | Median | Longest | Reserves that failed, for each |
| --- | --- | --- | --- | --- |
| Kill | 33 | 44 ms | 75 ms | 84 |
| Lost disk | 34 | 43 ms | 132 ms | 104 |
| Clean stop | 33 | 37 ms | 91 ms | 0 |
| Pause | 33 | 600 ms | 644 ms | 3,540 |
| Cut | 34 | 613 ms | 636 ms | 3,560 |
| Power loss | 33 | 585 ms | 648 ms | 3,500 |

All 200 passed. Of 5,295,968 admits none was lost or revived, the events of all 5,812,133 requests agreed with their answers, and the tight link reached 100.00% and no more.
The trial's streams repeat nothing, so every reserve that is sent to a silent leader fails. Its calms had p99s of 27 ms paired and 25 ms alone, which shows only how busy the machine was.

To see that the trial can fail, a leader was built that waits only for its own disk. The short form, at 300 reserves a second, found 221 admits lost and 378 revived.

### The answers' times

These are from a quiet machine, with `-takeovers 0 -calm 8s`. The four nodes share one disk, so each sync competes with the other edge's and with the backups'.

| Disks | Paired p50 | Paired p99 | Lone p50 | Lone p99 | Ratio of the p99s |
| --- | --- | --- | --- | --- | --- |
| Not trusted | 2.15 to 2.34 ms | 4.92, 5.92, 4.78, 5.33, 5.88, 5.01 | 1.57 to 1.72 ms | 3.35, 3.44, 3.02, 3.64, 3.37, 3.34 | 1.47, 1.72, 1.58, 1.46, 1.74, 1.50 |
| Trusted | 2.66 to 2.83 ms | 5.84, 5.48, 5.29, 5.83, 5.42, 5.24 | 2.00 to 2.18 ms | 4.38, 3.72, 3.62, 4.10, 4.07, 3.77 | 1.33, 1.47, 1.46, 1.42, 1.33, 1.39 |

So ten of twelve runs missed 5 ms, and three missed 1.5 times. The calms of the six runs above, which lasted a second and had a reader of events, gave 3.5 to 5.5 ms against 2.5 to 2.9, or 1.39 to 1.92 times.
The medians differ by about 0.6 ms. An answer waits for the slower of two syncs and for two hops between processes, and the next frame waits for that too. [A later entry](where-a-paired-answer-waits.md) divides the time among those, and has what was done about it.

## The audit

The [independent check](../verify/audit/README.md) has seven trials with three paired edges. It takes the two halves' answers as one edge's, and a fault of one half as none of that edge.

Six of them first ran two at a time, on four cores of a machine with a load average of up to 100. The load itself then stalled for seconds, and every target of time was missed. No call was lost and nothing was overbooked, but two other checks failed.

- One `fence end` was called empty, since no look at the stewards had shown the fence in the second before it. That did not recur.
- 45 answers were called a usurper's. The examples were at two edges. At the one whose logs I read, the half had taken over 0.6 s before them, and the load heard its claim 2.9 s after the takeover. The other edge's claims were heard as late.
  The check had looked for a cause of a takeover only in the 2 s before the claim was heard. It now looks from the half's own last word that it did not lead, which comes every 100 ms. A half that answers and then denies the lead is still caught.

Then all seven ran one at a time on 8d77115e, with another seed. None had a violation or a settled false reject. The disk was too slow for their p99 to be judged.

## A second reading

A model tester ran pairs in network namespaces over TLS, under callers who went directly and through a gateway, and an export. It compared their record with the edge's listing and events after each step.
The steps were an operator's: adding and removing a standby beside 300,000 reservations, pulled cables, cuts, copied, swapped and old folders, full disks, new addresses, revoked certificates, a refounding and an upgrade from 0.8.0.
Wherever the edge could be listed, nothing was lost or revived, and no event was missing, repeated or out of order. Catching up left a gap of at most 90 ms between admits, against 49 ms before it, on a busy machine.
It found a [full disk](standby.md#the-shape) that stopped admits, and the following.

### The open question was not free

"One idle call and no traffic" held only for a few clients. Each of these made one Reserve at a lone edge, and was then idle. The figures are the edge's CPU time in the next 30 s and its memory, from one run each.

| Clients | Before standbys | With the open question | Now |
| --- | --- | --- | --- |
| 3,000 | 0.43 s, 101 MiB | 1.68 s, 128 MiB | 0.66 s, 115 MiB |
| 1,500, at an edge with room for 1,000 connections | 0.19 s, 63 MiB | **24.9 s**, 105 MiB | 0.29 s, 72 MiB |

An edge that is full closes its idlest connection. The question then dialled again, which closed another's, over a thousand times a second. Now a line does not come back to a lone edge until its next call.
It comes back once to each half of a pair, which may have restarted, so that an idle client still hears of both takeovers of an upgrade. And an edge holds only about 2,300 such questions, so the other clients had asked every 2 s. They now do so every 30 s.

What is left is about 5 kB at the edge for each question that it holds, and 15 kB in the client. So **a lone edge still pays something**.
To pay nothing, a pair would have to name its standby in every answer. An idle client would then not hear of a new one, and every call would have to read that field. That was not built.

### The clean stop that "refused 4"

The inference was right, and the test was wrong. With a kill at once after each of nine clean stops, the old rule charged the stops 78 calls. All were sent in the last 5.3 ms before the kill, failed after it, and had no answer from any node.
With 54 clean stops in a row, where no call can be charged to another kind of fault, none of 1.2 million was refused. The new rule had also spared a call that a node refused just after the next fault began, and no longer does.

### What the audit could miss

| It passed | Now |
| --- | --- |
| A deposed leader that confirmed between the other half's first answer and the moment when its claim was heard. That was 2.9 s under the starved load. | A reign begins with its first answer. |
| A leader that said `NOT_LEADER` with no fault about, unless the call was an id's first. As `unavailable` that had been a violation. | It is one again. |
| A call of any length at the sound half, while the other had a fault. | It may wait only for the takeover, unless a second fault overlaps. |

Each has a record that the earlier checks passed.

Three of the trials were then run on four cores of a machine with a load average of 75, and gave no wrong answer. One stop took 314 ms, and seven edges each had a call of just over a second, four of them edges without a standby. The earlier checks give the same verdicts on those records.

A third reading narrowed two more excuses. Any fault of a half had allowed 3 s for a check-in, although that of the half which stands by needs none. That allowance now begins only when the spared half was last heard to serve its old run.
After both halves had crashed, a stall was excused until the edge's first answer, however late that came. That now ends with the time that a check-in may take. The earlier checks pass a wrong record of each kind, and fresh runs of `takeovers` and `sites` get the same verdicts from both.

### Which tests of the doors can fail

Ten faults were planted in the product. The tests caught a standby that passes `/healthz`, a client that stays with the lower claim, an edge that does not tell of its new standby, a wrong name in TLS, and two wrong lines of `status`.
They had missed the other four, and now have cases for them.

| Planted | Why it was missed |
| --- | --- |
| A standby is retired while it has the only log. | The test retired only one that had long handed back. |
| A new leader does not hold requests until it has checked in. | Every request had a `wait`, and the only link's steward was the edge's home. |
| An old leader exits at once. | The few callers had all left it by then. |
| A forfeit asks only the edge's own node whether it runs. | The command looks for both halves first. The stewards still refuse while they hear the edge. |
