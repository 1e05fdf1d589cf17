# The audit of pairs and outages

A standby, the leader's float, links that move and split, hints and outages were added. This entry says what the audit holds them to, and what that found. Its author, a model, wrote none of them.

## The promises

| Promise | Trials |
| --- | --- |
| A fault of either half loses no answer, and makes no tail, fence or incarnation. The old leader confirms nothing afterwards. Service is back in 1 s, or 300 ms after a crash. | `takeovers`, `half-disks`, `trusted-half-disks` |
| A half that was left behind does not lead. Both losing power is one edge's power loss. Gateways, cursors, the export and `fence end` follow the leader. | `sites`, `trusted-sites` |
| An election overbooks nothing that had floated, and withholds at most 2% of a link. | `floats`, and every trial with an election |
| Moving or splitting a link keeps the five promises. | `balances`, `loans` |
| A hint reserves nothing, and false ones cost others nothing. | `hints` |
| Outages add up, outlast an `apply` and a crash, and start and end by themselves. A flapping alarm is held down. A planned outage strands nothing, and keeps only room that is owed. | `night` |

Quota that an edge returns unasked needs no check of its own: `unbacked` and `stops-cut-off` cover it in every trial. The audit's README lists what is promised and not checked.

## How the checks were chosen

The alternatives were weighed, and not built.

**A pair is one edge with no fault.** A fault of a half names no edge, so every older check applies with none of its excuses. Calling it a crash of the edge would have excused a gap, and a lost disk a tail.
Callers that follow the leader never meet a usurper, so others ask a fixed half about ids that the leader has just changed.

**A lost grant** needs a leader that grants and cannot commit, so its followers are cut off first. That is still chance: only small grants float, and the shortfall shows only once the edge has spent its slack.
Two runs of the first four showed one in use, so the trial does not demand it.

**Outages.** The script works out the routes itself, and records each as a change of plan at its due time. The checks on moves then find one that is early, late or wrong.

**Giving way.** A renewal between two refusals is no longer excused by a crash, nor is a refusal of a stranded session. Any session of the middle class could be extended while stranded; now a lesser class must be in its way.

Three bugs were planted in one binary, and each trial ran once:

| Bug | Found |
| --- | --- |
| A leader stops waiting for its standby after a time-out. | `usurper` 237 times, and `ended-early` 850 |
| Admission ignores a planned outage. | `no-room-kept`, and `slow-move` 288 times |
| A new leader withholds nothing. | **Only as `empty`**, since nothing was seen withheld. It overbooked nothing. Chaos is the better check of the float. |

## What it found

**No fence ended while the standby led,** in a cluster with steward machines. They keep an operator's permit under the edge's id, and looked for it under the sender's. It was fixed in 75c98607.

**Once, a trusted pair took over 2 s to serve after both halves lost power,** just after one had come back from a clean stop. Most took under half a second. [A cause was found later](two-misses-of-the-audit.md).

**A moved link's status is incomplete while a dealer is silent.** `GetLink` leaves that one's holders out at once, and shows its part as frozen only after 750 ms. Once six links showed so for 0.2 s, five seconds after a repair; a handover of the dealer's lead is the likely cause.
So `unbacked` is weaker on those links outside settled time.

In about 250 faults of halves, with the machine's 32 cores at a load of 60, the longest gap between admits was 234 ms after a crash, and 805 ms after a silent death.

## The whole run

All 67 trials ran once on 75c98607, nine at a time, beside other work that took the load to between 130 and 230. A sync took up to 285 ms at p99, so many targets of time were missed, and the run says nothing about those. Three trials failed otherwise:

- In `trusted-half-disks`, pairs did not stay paired. The script took a lone leader's disk all the same, which rightly broke. It now ends there.
- In `trusted-sites`, one did not either. Edges also took over 2 s to check in, so urgent calls were refused in what counts as settled time, and the export could not be judged.
- In `refounds`, a leader was elected in the moment before three members were killed, and took 2 s to stand down. That is no stale vote, and the check now tells the two apart.

The 181 false rejects of [the last audit](audit-of-the-front-door.md) did not show again: `medley` had one. They stay unexplained.
