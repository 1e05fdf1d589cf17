# Following the leader of a pair

A takeover is worth only what callers get from it. A client knew one address, and took 20 s to give up a silent connection, and a gateway 10 s.
The aims were no failed call at a clean stop, and about a second for a silent death.

## How a caller finds the leader

| Option | Verdict |
| --- | --- |
| The half that stands by forwards calls | Not built. It does nothing for a caller whose address is the dead machine, and adds a hop that nobody sees. |
| A floating IP address | Not built. It needs privileges and one subnet, and is a second election beside home's. `/healthz` can drive one. |
| Try the other half after a time-out | Not built. A call may rightly wait 10 s for quota, and a watch for ever. |
| Poll the other half while calls are open | Not built. Ten polls a second for each watcher of each edge. |
| Each half holds one `GetLead`, and answers when its lead changes | Chosen. The news comes from the half that lives, at once. It costs a call to each half every 5 s. |

A leader that is cut off or paused still says that it leads, so a claim is its run number, and the higher wins. The standard health service has no such number, and
calls a fenced leader unhealthy although callers must reach it to release.

The gateway has no tracker of its own: it reads its `Fleet`'s. Standbys are nested in the directory, since a released client would take a listed one for an edge and export its events twice.

A client that is given one address must also learn of a standby that is added later. It first asked every 2 s, which every edge without a standby paid for.
Now such an edge holds the one question until its plan names a partner. A held question also ends when the standby is replaced: `events --follow` had hung on a paused leader whose new standby it had not heard of.
A header on each answer was not built, since an open stream would never see it. Nor was a GOAWAY at the change, which can fail other clients' calls.

## What is sent again

Only what provably had no effect: a call that was never sent, or was refused with `not the leader:`. That is an outcome of its own, because `unavailable` may hide a record that is still being synced.
A `Stream` sends such operations again in their order. After a silent death it breaks, as before: a repeated Reserve and Release would answer `failed_precondition` for a Reserve that had succeeded.

Calls in flight at the old leader are cancelled 100 ms after the other claims the lead, or after 2 s more if it has itself said that it no longer leads.

A clean stop has three moments that could fail a call.

| Moment | Remedy |
| --- | --- |
| The new leader has yet to check in, and would reject with `CATCHING_UP`. | Its daemon holds requests, in order, for at most 1 s of the takeover. |
| A batch has its errors inside a 200, where no proxy looks. | One that missed the leader altogether fails whole. The Go client sends the rest of any other again. |
| A closed connection says nothing of its last calls. | The old leader goes on refusing for 500 ms. |

## What went wrong

- The client first asked `GetLead` as soon as it was used. Two tests that count what a failing proxy is sent caught that. It now asks only once a call has been answered.
- The gateway first answered `GetLead` itself, to keep callers from going round it. That broke its test of answering as the edge does. The client now knows a gateway by its header.
- HAProxy with health checks and 20 retries failed 4 to 12 calls at each clean stop: until its checks caught up, every retry went to the old leader. The example now has a last server that waits 20 ms and tries both.
- A cut-off leader passed `/healthz` for good, because it still held quota that was checked in. Health now asks whether it leads.
- A `Fleet` took a standby among its seeds for a stranger, and so believed its directory.
- The judge would have excused a paired edge's lost tail as it does a lone one's, so the benchmark would have passed with an asynchronous standby.

Peers' writes normally wait their turn behind a client's sync. Those to the other half do not, or on one core the two syncs would run one after the other. That change was not measured by itself.

## Measured

`go run ./benchmarks/takeover -binary BIN` gives a paired and an unpaired edge 6,000 reserves a second each. All processes share one machine (32 cores of AMD EPYC), its disk and loopback.
Time to service is the longest gap between two admits, as the Go client's stream saw them.

| Fault | Quiet machine, 42 takeovers | Load average over 50, 72 takeovers: median, longest |
| --- | --- | --- |
| Kill | 34 to 41 ms | 76, 139 ms |
| Lost disk | 35 to 39 ms | 89, 130 ms |
| Clean stop, with no reserve refused | 44 ms at most | 59, 91 ms |
| Pause | 631 to 661 ms | 728, 752 ms |
| Cut | 646 to 691 ms | 719, 776 ms |
| Power loss | 643 to 706 ms | 745, 774 ms |

In those 114, of 3.5 million admits, the judge found none lost or revived, and no link overbooked, with one link full.

On the quiet machine (six runs of `-takeovers 7 -calm 5s`) the paired p99 was 2.9 to 4.2 ms, or 1.22 to 1.63 times the unpaired, with a median of 1.4.
Six earlier runs with a calm of 12 s gave 1.41 to 1.57. So two of twelve runs missed the aim of 1.5. On the loaded machine the p99s were 20 and 16 ms.

**The loaded run was meant to make 100 takeovers, and failed in its fifth trial,** which is not counted above and was not judged. The leader was paused just after the halves had paired again.
The other half's start found that a witness had heard a position which its log lacked, so it discarded its replicas and did not take over within a minute.
The likely cause is one that 0fab8db7 fixed: a former leader's boot mark named a frame that the takeover had dropped. Chaos seed 6080559 gives the same message, and fits that cause.

On 2920402e, under a load average of 215 to 290, all 100 takeovers succeeded. Of 2,976,170 admits none was lost or revived. [The figures](../docs/figures.md#a-standby) have its times.

Three later runs of 12 takeovers each, on 11909440, lost nothing. Their host withheld about half of the processor time. A kill took at most 75 ms, and a silent death 810. The paired p99 was 23, 39 and 19 ms, which was 1.34, 1.20 and 1.38 times the lone edge's. By turns, 358887b9 had 1.27, 1.39 and 1.36.
