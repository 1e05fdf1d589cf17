# Quick breaks took an edge's incarnations ever further ahead of its clock

Chaos seed 502016406 ended `stuck` at 3e333d30. A cluster of one broke 350 times in about a minute, and was still in doubt a minute later. This had been [a known issue](../rare-seeds.md#breaks-under-a-second-apart).

**Cause.** An incarnation is named by a time, which is 0.5 to 1 s after the last one's at least. A cluster of one doubts until `max_ttl` after that name. So each quick break added most of a second.

| Option | Verdict |
| --- | --- |
| Count the doubt from the clock | It ends early if the clock was set back, and such a cluster has no peer to say so. |
| Name incarnations in finer steps | The step is also the room for an incarnation's events, and what keeps two starts from one image apart. That margin would shrink as much as the lead does. |
| Log the time of the break beside its name | A new field, which cannot be used at feature version 7. |
| **Let a break wait while the last name is ahead of the clock, for at most a second** | Chosen. It stores nothing, and waiting is safe in both histories. |

A break now either finds that the clock has caught up, or has itself taken as long as a step. So the lead no longer grows. A start that is killed while it waits uses no name.

**Cost.** The third break within about a second, and a break just after the clock was set back, come up to a second later. A start that continues its log never waits.

**Test.** `TestQuickBreaksDoNotProlongTheDoubtOfAClusterOfOne` was the known issue's test, and fails without the fix. It allows each start 1.1 s where that allowed 1 s, for the wait.
