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
| A clean stop of a pair's leader refused 285 calls, and service returned after 1.7 s. | Not traced. It passed on the quiet machine. |
| HAProxy passed on one `NOT_LEADER`, two tests of outages met an election, and a token's change met an unfinished proposal. | Not traced. Each passed on the quiet machine. |
