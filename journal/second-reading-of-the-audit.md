# A second reading of the audit

[The first readers](second-reading-of-the-checkers.md) found four of the audit's rules looser than they need be, all about [the dead minute](audit-of-the-dead-minute.md). Another model tightened them.
`verdict/minute_test.go` has five new records that the old rules let pass, and that were seen to. Saved records of 31 trials were judged again, and none gained a violation.

| Rule | It let pass | Now |
| --- | --- | --- |
| `checkRefills` | Any gap, if an edge of the baton refused new ids. | The baton is timed from the last refusal, unless another fault is about by then. That is no evidence of a timed election. |
| `findMinutes` | A longer minute after a fault on any node. | The fault must hit the edge, a backup, or enough nodes to take a majority. Any other adds at most a second, for an election. |
| `resumed` | An edge that refused promptly, and then admitted late or never. | The refusal is timed from the repair, and the first admit from the last refusal, each against the whole limit. |
| `limit:lost-release` | A repeat that was shown what `--keep-restored` had kept, which the edge no longer does. An Extend that only the lost disk could have taken. | It needs an Extend or Modify that the new life may have applied. |

Ending the other half of that limit at a later loss was tried, and dropped. A later wipe is already judged by its own minute, and a reboot starts none.
A refusal still shows only that the edge answers. Nothing can show that it gets quota between the end of its doubt and the end of its minute.

The changes to the traffic, the trials and the examples since cadb773 were read too, and are sound. `press` names a revision only for an id that has not been released, the waits add time in which links are pressed,
and the examples that became lost sessions keep their margins. `checkCutOff` has nothing to count at an edge in its minute, but the trials that exist for it demand such admits.

## False rejects on a crowded machine

A whole run beside other tests had exited with 3, for one false reject in each of five trials. Its records were not at hand, so 30 trials were run on b9110ae, two at a time, while the machine's load rose.

| The bare synced write's p99 | Trials | With a false reject in settled time |
| --- | --- | --- |
| 4 to 26 ms | 20, with 736,690 settled requests | None. No rejection came below a fill of 95.5%, and three came below 96%. |
| 38 ms and more, at a load average of up to 140 on 32 cores | 10 | Eight, with 1 to 967 each. |

The two trials with the fewest were traced. All three rejections were `QUOTA_ON_ITS_WAY` on `tight`, at 94.6% to 95.0%, with a `retryAfter` of 138 or 294 ms. One pair followed an election that no fault had caused.
Those that were listed in `ruins` and `storm-2`, which were probably confined to three cores as well, mostly came in stalls of 0.5 to 1.1 s. So these are the [slow refills](../docs/concepts/false-rejects.md#where-to-expect-them) of a starved steward, on a link that is asked for more than it has.
No rule and no policy was changed. A trial has under 100,000 settled requests, so a single false reject fails it, and the audit needs the cores that its README names.

## Open: a late backup breaks a cursor

One of the starved runs, of `storm-2`, gave `wrong-events`. An edge had lost its disk while a backup was paused. It read that backup 10 s later, and a cursor from between the two gave `out_of_range`.
The edge [means to do that](events.md), since what it restores has no events. The audit allows it only for a cursor from within 2 s of the loss, and the manual did not mention it. It can happen on a quiet machine too. The rule is unchanged.
