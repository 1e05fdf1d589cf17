# A routine step passes over the other parts

## The problem

Every wake-up polled every part of a node: the stewards, the plan, the shelf, the copies and a dozen chores of the edge. At 250 reserves a second an edge wakes about 2,000 times a second, with cold caches.

The virtual machines at hand have no counters, so `benchmarks/steps` single-steps one simulated edge with `ptrace`. It also times each step after flooding the caches. The step in which a copy was
synced, which has next to nothing to do, ran 8,000 instructions in 112 files.

Two things spoiled the first counts. A string instruction traps once for each byte, and the scheduler preempts a goroutine that runs a thousand times too slowly. Both are now left out.

## The options

1. **Each part says when it has work,** with a flag that its own code sets. The parts read each other's state in about forty places, such as whether the disk has stalled, or whether the edge is in doubt. Each would need a flag, and a forgotten one would be a hang.
2. **Each part lies behind a handle, and using the handle marks it.** Nothing could then be called without being flushed. But a part also gets work when something that it only reads has changed, and the shelf is in the hands of two others.
3. **Turn the burden around.** Every step is full, unless all of its inputs are on a short list. This was built.

The list has a request, a copy of another edge's frames, and the sync of either. Only the edge's way to a commit, or the keeper of copies, is then flushed. A step is full if any of these holds:

- Another input has come, or the driver has called the node in any other way. The daemon and the simulator each have one place for that.
- Any part's timer is due, the pacer has work left, or the clock is not trusted.
- The edge has something under way that goes on with each step, such as a move, a waiting request or a new list of backups.
- 20 ms or 16 requests have passed since the last full step. If no step comes, the node wakes after 50 ms.

So new code is polled unless somebody decides otherwise, and a mistake in the list delays work by at most 50 ms. No rule of safety waits for a full step: the log still follows the clock before each frame.

## The check

Some chores are due by the time, and wake nobody. Tombstones are forgotten at whichever step comes next. So a second, full flush after a routine one may find work without anybody being at fault.

With `AuditRests` the simulator therefore makes a full flush *before* the inputs too. Whatever the flush after them then sends, writes or answers, and any earlier timer that it wants, is their doing, and fails the run.
The first design failed 85 of 100 seeds. These were the causes, and I had foreseen none:

| What the audit found | The mend |
| --- | --- |
| A new list of backups goes to home once its frame is synced. | The edge is not settled until home has the list. |
| A volume that the archive has just written is announced by the shelf. | The shelf is flushed while it writes. |
| The mover takes one stage of a round in each step, whichever input caused that. | Even a copy's step is full while the edge is not settled. |
| A request that waits can become hopeless in the review that follows its own turn. | The edge is not settled while any waits. |
| The first reservation in an empty book brings back an old bound of expiry. | A change of the next expiry makes the step full. |

After those, 300 seeds passed with 507,000 audited steps. `TestWhatARoutineStepPassesOverHasNothingToDo` runs 40.

The runs are not the same as before, since chores fall on other steps. The changes that followed were checked by their digests instead: 120 seeds of chaos ran exactly as before each.

## What each change gained

These are instructions in the core for one step, with steward machines and a trusted disk, and 15,000 reservations on paths of three links. The features that landed between the columns add a little.

| Step | Before | Routine steps | And the four below | Files: before, after | Cold µs: before | After |
| --- | --- | --- | --- | --- | --- | --- |
| Reserve | 21,100 | 17,100 | 16,800 | 156, 130 | 22 to 25 | 20 to 25 |
| Extend | 19,400 | 15,200 | 12,600 | 142, 117 | 21 to 24 | 17 to 21 |
| Release | 16,900 | 13,000 | 12,200 | 144, 117 | 20 to 23 | 16 to 20 |
| Its frame is synced | 21,800 | 17,000 | 12,500 | 114, 73 | 18 to 21 | 13 to 16 |
| A copy comes | 14,600 | 7,800 | 5,500 | 120, 32 | 16 to 18 | 7 to 8 |
| The copy is synced | 8,000 | 1,200 | 1,300 | 112, 23 | 10 to 11 | 3 to 4 |

The times are the medians of four runs by turns on a busy machine. A Reserve with its two copies fell from about 100 µs of the cores' time to 61, but its own wait fell only by about 7.
The four smaller changes were these:

- **Tags** took 4,500 instructions off the sync. Each backup's part had its two HMACs worked out afresh, and the second now gets the first one's.
- **Headers** took 2,300 off a copy. Each grew a new buffer several times.
- **Renewals** took about 2,300 off an Extend. It added its rate to every link and took it away again.
- **Fewer copies** took 300 to 800 off each request. An answer has over 300 bytes, and was copied at each hand-over. A Release decoded its entry three times.

## What stands in the way

**At 250 a second the core is no longer where the time goes.** In a profile of the daemon, which took 719 µs for a Reserve and its Release, the kernel had 46%, Go's runtime 13%, and all of the core about 15%.
Deciding was 6%, routine flushes 5% with their writes, and full flushes 1.2%. The boot mark's two writes for each frame were 2.5%, and encoding two shipments by reflection 2%.

What is left of a Reserve is its own work: 1,230 cache lines of code, in which no function has 2% of the instructions. The estimators of three links take about 3,000, and the sums of the disk's space about 1,500.

**Saturated, the stream misses its aim of 4 times the floor's CPU.** These ran at once on one core of a busy machine, in one run, without TLS:

| µs for two calls, and that over the floor's | e2184572 | Before the four | After |
| --- | --- | --- | --- |
| Reserves and releases | 11.9; 6.8 | 12.6; 7.2 | 12.2; 7.0 |
| Six renewals between those | 13.3; 7.3 | 14.4; 7.9 | 12.6; 6.9 |

So new features took more than pairs have won back. Deciding is 40% of that process, and no function of the core has over 2.4% by itself. Four times the floor would be 7.2 µs, so deciding would have to cost nothing.
The floor keeps no estimate of demand, no sizes for giving way, no events and no tombstones. The way on is to feed the estimators once for each batch, which changes the policy's decisions, and so was not tried.
