# The audit of continue or break

Recovery was rebuilt around two outcomes, and the audit still excused what the old design could not keep. This entry
says what the audit holds the new one to, and what that found. Its author, a model, wrote none of the rebuild.

## The promises

The five promises stand as they were. Beside them:

| Promise | Violation | Trials |
| --- | --- | --- |
| Crashes, pauses, cuts, clean reboots and, on trusted disks, power losses cost no record, fence or command in any mix. | `lost`, `needless-doubt` | `power-N`, `rolling` |
| A bare majority on trusted disks goes on by itself, and its edges admit within 3 s. | `slow-refill`, `slow-restart` | `blackouts` |
| An old or empty disk catches up before it votes or answers. A start waits for its home, and a break for a dark backup unless that was stopped or is given up. | `stale-vote`, `stale-answer` | `votes`, `snapshots`, `dark-backups` |
| All that a surviving copy has is restored, with its events and their sequence. | `not-restored`, `wrong-events` | `tails`, `disks`, `storm-N` |
| The tail is undone whole. | `torn-tail` | Every lost disk |
| Callers can tell, by `data_loss`, the incarnation and the cursor. | `wrong-not-found`, `hidden-loss` | `tails` |
| A restored reservation is confirmed only from new quota. `fence end` drops nothing, and confirms no more than the fence held. | `early-reclaim`, `overbooked` | `fences`, `overdrafts` |
| A copy of a trusted disk breaks, and a superseded process exits with 3. | `hidden-loss`, `wrong-exit` | `trusted`, `clones` |

## How the checks changed

**A tail.** The old rule let an answer be forgotten if each backup had any fault between the answer and the restore. A break now waits for
a dark backup, so the judge works out one time for each loss, before which nothing may be missing. Within the tail, each read after the break
bounds where the log was cut: a missing admit, extension, change or release from above, and surviving terms from below. The bounds must not cross.
That needs no look at a log. It also measures the tail, which was about 15 to 90 ms with backups in reach.

**Unconfirmed.** An edge may withhold its word on a live reservation until it has checked in, or after a break on a link that reservations and frozen quota fill to 95%.
A first version excused nearly every link under a fence, which a second reading found too loose. The second run's records pass the stricter rule too.

**Gone.** The minute of refusals, `limit:rejects-live`, `limit:lost-release`, the latecomer that could spend its old quota, and drops by `fence end`.
One step went too: zeroing the end of a trusted log during a cut is a false `trust_disk` that no witness can show. Copying old files over the folder took its place.

**Wrong guesses.** Three verdicts were the checker's fault.

- A repeat that cannot be confirmed names a link of the reservation as it stands, which a Modify may have moved off the repeat's path.
- After an untrusted fleet's reboot, fences held 15.9 of 18 Gbps with 11.5 live. Some edges then admit nothing until `fence end`, as designed. I had deleted the allowance for that with the minute's.
- If a second break takes a whole incarnation, that incarnation's reader is sent back to the oldest event. It misses none, and must drop repeats by their sequence.

## What it found

**A paused peer stopped a healthy edge for 6.2 s.** The edge's backup was paused, and its window closed. The request for a sign of life
held the connection's write lock while it waited. The pump waits for that lock under the link's, and a Send waits for the link's under the node's. So the
edge decided nothing until the peer went on. The locks are as in the last release, where the kernel ended such a connection after 1.5 s; that limit had since been lifted.
It showed in one of four runs of `pauses`, and only as six false rejects on the edge's neighbours, since no check timed an edge during another's fault. `stalled` now does, and names it in that record.
The cause is inferred from the times and the code, and a test shows the same wait. The request now takes no lock.

**A busy edge never stopped a silent backup.** Stopping takes five unanswered requests, and those that rode on a shipment were not counted. On a busy edge all do.
So a break waited for a backup that had died 14 s before, in both runs of `dark-backups`. The package's tests had an idle edge.

Reading the start, the backups, the fences and the binding found no wrong answer. It shows one limit: the binding looks at two files that a
running node leaves alone, so it misses a restore that replaces only changed files, as `rsync -a` does. Only witnesses catch that.

## Results

Two whole runs of 49 trials, with over 13 million calls each, shared 32 cores with other work, at a load of about 60 to 150.

| Run | Wrong answers | Other verdicts |
| --- | --- | --- |
| Before the two fixes | None | Both finds, and 1 and 3 false rejects in two more trials |
| After them | None | 1 to 4 false rejects in six trials, all `QUOTA_ON_ITS_WAY`; ten of the fifteen came in second 3, before any fault |

The second saw 44 tails undone whole, 222 changes refused for a lost revision, 329 lost admits made again and 170,468 events read again after a lost disk.
`outages` met `limit:late-quota` in both. No latency could be judged, since the disk's own p99 was over 2.5 ms in every trial.
The false rejects are not explained beyond the load. Three of those trials then had none, on this code or on the last release beside it, so promise 5 needs a quiet machine too.

### Those false rejects, looked for again

The first seconds of the load were run 50 times with no fault, at a load of 50 to 100, on a build that printed each refill's time. The median was 1.9 ms.
49 runs had no false reject. The other had ten, at fills of 93.2% to 95%, all during one refill of 544 ms. A bare synced write in another process had a p99 of 427 ms in that run, so the disk had held up the steward's commit.

Second 3 itself did not recur. By the load's rates, it is when `metro-north` first passes 95%, filling by a third in each second, so its last 5% last 150 ms. A like ramp was simulated on 49 seeds for each delay.

| Mean delay of a message, ms | 0.1 to 5 | 10 | 20 |
| --- | --- | --- | --- |
| False rejects; runs with any | 0 | 1; 1 | 14; 6 |

Some of those came at the ramp's start. So slow refills are enough to give such counts, and nothing was found that gives them without. The first records are gone, so that is not proven of them.
