# The third check of 0.9.0

This check followed the standby, hints, the clients, error reasons, the trial mode, exported rejections, planned outages and renewing certificates. Each had a model tester who did not write it, and its own entry has what that tester found.
Another reader then checked the testers' own changes to tests and checkers. Three of those were weaker than before, and were restored.

## What the features cost the main job

The builds ran `bench --scenario stadium` by turns, on a 32-core AMD EPYC virtual machine. Both sets were slower than [the second check's](the-second-check-of-0.9.0.md), for the same builds, so compare only within a set.

| | p99, ms | The median edge's part of a core |
| --- | --- | --- |
| 0.8.0 | 8.83, 7.10, 5.76 | 37%, 37%, 34% |
| 21b9659f, in that set | **5.63**, 3.95, 4.89 | 21%, 18%, 19% |
| 029cd803, before these features | 4.35, 4.29, 3.94 | 18%, 18%, 17% |
| 21b9659f, in that set | 4.32, 4.19, 4.19 | 18%, 18%, 18% |

So the features cost nothing that this run can show. Counted exactly, the core takes 1.5% more instructions for a request, spread over many small functions.

## Chaos

61,384 fresh seeds ran on eight builds, and 14,580 of them had pairs. Nine failed, from eight causes, and none of them lost a reservation or overbooked a link.
The last build, 3e333d30, had 12,584 of those seeds. One failed: 502016406 is `stuck` after 350 breaks of a cluster of one, which is a listed issue.

One cause was not mended. For seed 501000248, chaos's operator now issues a new folder, and the state that needs this is among [the limits](../docs/concepts/limits.md).

## Tests on a starved machine

The whole CI ran twice beside other work, at load averages of up to 170, and then passed alone. The starved runs are worth keeping.

| Failure | What it was |
| --- | --- |
| The export's fault test paused a leader that had no pair. | The test asked the half that it had just woken, which still said that it was paired. It now waits for the pair under the new leader. |
| A clean stop of a pair's leader refused 285 calls, and service returned after 1.7 s. | [A bug](#a-clean-stop-refused-calls) that slow disks show too. |
| Another clean stop was charged with 4 calls. | They had waited 113 ms when the next fault came, and the test spares only 100 ms. A later starved run looked the same. The limit stands. |
| HAProxy passed on one `NOT_LEADER`. | [Two bugs](#haproxy-did-not-wait) in the example's configuration. |
| `link-up` said that the paths had not followed yet. | The node had 2 s to reach the steward that orders changes, and gave up at the first election. It now tries again within that time. |
| The webhook answered 503. | The steward's lead had passed 50 ms after a change. Alertmanager repeats such a notification, so the test now does. Waiting at the gateway would keep it on a node that may be cut off. |
| A token's change met an unfinished proposal. | The command had tried for its 10 s, through four elections, and no node had adopted the change. This was not reproduced, and nothing was changed. |

Later runs, with 8 to 48 tests at once on four busy cores, found more.

| Failure | What it was |
| --- | --- |
| The deployment page's `status` named problems just after it had named none, in 2 of 3 runs. | Each edge keeps its view for 900 ms, and the command asks any edge. The test now waits for each edge's view. |
| The start page's rejection did not match, in 1 of 8 runs. | The test passed over a time to retry of `48ms`, but not one of `1.698s`. |
| The start page's first reservation was rejected, in 2 of 8. | Quota took longer than the command's 2 s. The test now tries again when the message says that quota is on its way. |
| A recipe fell back to its second option, in 1 of 14. | Its wait of 200 ms ran out. The tests of the callers' pages now make each such wait 10 s. |
| sipp's callee failed on a second CANCEL. | The example hands an early answer to Kamailio twice, and probably each copy drew a CANCEL. SIP allows the repeat, so that script now does. |
| sipp's callee got a BYE before the answer to its refresh. | The two had passed each other in the proxy. The caller now hangs up only when the callee has that answer. |
| A hand-over failed a call in 2 of 2 runs, at a load average of about 150. | In one, the pair had kept coming apart, and the standby never took over. In the other, the new leader took longer to check in than the second for which it holds calls. With less load it passed 36 of 36, so the limits stand. |
| The storm of wishes played 5 and 7 times, where the test wants 10. | The cores also ran the scripts that flood a node. It played 39 to 57 times in 18 other runs, so the limit stands. |

### A clean stop refused calls

The old leader went on refusing calls for 500 ms after it had closed its log, and then closed its port. Until the other half claims the lead, the Go client keeps trying the old one.
So if the takeover outlasted those 500 ms, some try met the closing connection, and got a plain `unavailable`, which may not be repeated. A stream then failed all that it had queued.

With 120 ms added to each sync, and eight callers, 2 of 4 stops failed calls. The old leader now asks the other half until that leads, for at most 2 s, and only then begins its 500 ms. None of 12 stops failed a call after that.
A stop lasts longer by the time of the takeover. A half that is out of reach ends the wait.

The first fix waited until the old leader heard that it was superseded, which needs no question. It passed 8 of 8, but with syncs of 170 ms the claim came more than 500 ms after that news.

### HAProxy did not wait

The example repeats a refused call 100 times, and was meant to pause 20 ms in every second try. Against stand-ins that refused for 200 ms, it failed 60 of 60 calls, with all its tries spent in about 7 ms.
In HTTP mode, HAProxy 2.6 ends an `inspect-delay` once it has the whole request. The test had passed only because a new leader holds the calls that reach it during its takeover.
The pause is now in TCP mode, and its connections are not kept, since a kept one skipped it.

A call whose body came 3 ms after its headers was not repeated at all. That needs `option http-buffer-request`. With both changes, none of 120 calls failed.
