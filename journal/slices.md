# Nothing may stall an admit

## The problem

Plain reservations tracked the disk at any size, and nearly everything around them did not. A cut under 9,000 homes with ten channels stopped an edge for most of a minute, and
adding classes stopped it for 3.5 s. Expiry, the mover and compaction each had a pacing of their own, and the rest had none. [Figures](../docs/figures.md#while-something-else-happens) has the results.

## One pacer, which counts

The core has no clock to time itself by, and a limit in real time could not be tested in the simulator. So work is counted, in units of about 20 ns, and `work.Pacer` gives out turns.
The book and the log's events count themselves, so a new loop over reservations is seen even if its author forgets. Any other loop must spend by hand, which is the weak point:
my first test at 10,000 links passed the budget with steps of 300 ms, since none of that work was counted yet. I found those by timing the simulator's steps.

| Choice | Why |
| --- | --- |
| Cursors and closures, not `iter.Pull` | Coroutines would let a long task read as a plain loop, but each simulated crash would leak a goroutine with its whole edge. |
| Every turn gets 10 µs even without a slice | Routine expiry then needs no wake-up of its own, and a mover that takes every slice starves nothing. |
| Reviews, deals and statements get more than that | A refill waits for each, so at usual sizes they must finish in the step that brings them. |
| A plan is compared in slices and switched in one step | Binding link by link on demand needs no such step, but a check-in, a keep and a close each need all shares to be of one plan. The switch touches only the links that changed. |
| The node follows a plan only once its edge does | At first the node went ahead. A new path was then unknown for a moment after `apply`, and needed an error of its own. |

## What each change gained

Longest step in the simulator, in real time on a busy machine, for one edge with 10,000 homes. These are single runs, good to a factor of two.

| Change | Cut | Classes added |
| --- | --- | --- |
| [Groups by link](groups.md), and [routes bound lazily](following-paths.md) | 72 ms | 268 ms |
| Reports and statements in pages, the boot mark by page, reviews and deals in slices | under 4 ms | 47 ms |

The 72 ms were not the mover's. A link's state makes the steward send every line, and the edge wrote all its shares to the boot mark after each statement. What was left of the 47 ms was the plan itself,
and the ledger's adopting it.

Then real edges on a quiet machine, each row adding one change to the row above. Each cell is the p99 in ms of three runs. The host disturbed the first run of the last two rows.

| Change | 9,000 homes, 250 a second | The same, 6,000 | A million, 6,000 | Classes, 250 | Classes, 6,000 |
| --- | --- | --- | --- | --- | --- |
| Slices yield only to requests of their own step | 6.7, 19, 11 | 5.4, 4.0, 8.1 | 3.2, 4.4, 5.1 | 10, 10, 17 | 33, 37, 19 |
| No slice while an answer waits for the disk | 18, 18, 13 | 5.4, 3.3, 7.0 | 2.8, 2.8, 2.7 | 20, 11, 14 | 11, 22, 17 |
| Sliced work waits 5 ms for a request's frame | 25, 11, 3.4 | 12, 13, 3.8 | 3.9, 2.8, 2.9 | 26, 15, 10 | 17, 29, 10 |
| Collect less often beside many pointers | 11, 5.6, 3.4 | 24, 7.0, 4.3 | 5.7, 2.9, 2.7 | 25, 11, 8.1 | 115, 15, 12 |

Only the second row's gain for a million is clear of the noise, and it costs time: that cut takes 4.8 s in place of 2.9. I kept the other two on the evidence of profiles. With a sync for each slice,
syncs took as much of the core as the moves. A collection of 9,000 links takes 25 ms of the core, during which the kernel keeps the syncing thread waiting, and at 250 a second one
collection sets the p99 of a whole event.

Two later changes for added classes were measured only together, with the figures as they stand. A change of plan packs its limits, since 8,000 of them took 8 ms to decode, two or three times over. And each page of lines waits
for the answer to the last. I had paced pages by the sender's slices, but a leader that takes no requests sent them faster than a serving edge could decode them.

## Wrong guesses

- The benchmark caused a stall itself. It asked for the edge's status ten times a second, which lists every link and takes 25 ms for 12,000 shares. That cost is still there for whoever asks.
- Longer slices for a node without requests speed up a restore, but a leader's slices are its followers' work, so a leader keeps short ones.
- I expected the change of a large plan to be slow because of the plan. In the benchmark 997 of the 1,000 edges never start, and the profile shows the leader dialling them in bursts.
  [Spacing those dials](../experiments/slices/spaced-dials.patch) is not shipped: it gave a p99 of 79 and 39 ms at 250 a second against 28 and 110, and 45 and 27 at 6,000 against 8 and 35.
  So the dials are at most part of the cause, and I did not find the rest.

## What it costs

A Reserve and its Release in bulk took 2.6 µs of the core against 2.1 at f8b4096, as medians of three runs whose ranges overlap (2.1 to 2.8, and 1.9 to 3.3). That is for all changes since, and I did not separate
counting and the sums by link from the rest. Long events take longer: a cut of a million 5 s in place of 1.8, and keeping 1.5 million 5 s in place of 0.5.

## Left as it is

A start, a close and the takeover of a closed log read the whole book in one step, while the edge does not answer anyway. A check-in, an order to end a fence and a view each list all of an edge's shares.

## A mass expiry made callers wait for volumes

### The problem

While 700,000 reservations expired at once, a caller at 2,500 reserves a second had a p99 of 41 to 92 ms in three runs, where it had 4 to 5 ms just before (`benchmarks/edge calls`, on a busy machine with a shared disk).
Slices last under a millisecond, so they could not explain that.

### What was tried

**My first guess was that the pacer counts too little.** It does: an expiry took about 1.7 µs there, and counts as about 0.6. With 0.8 µs more for each, the p99 was 5.7, 9.0 and 25 ms, and the expiry took 4.5 s where it had taken 2.4.
But that only hid the cause, by making events more slowly than the disk took them. It was not kept.

**The cause was one limit for two things.** When half of the events in memory are in no synced volume, the log waits, and with it every caller. Work that can wait, such as expiry, stopped at the same half.
So it ran exactly up to the callers' limit, and they then waited for the next volume's sync.

Such work now stops at three eighths, which leaves callers 12,500 events. In the simulator, with a disk that takes 300 ms over each volume, the longest Reserve during an expiry of 150,000 fell from 300 ms to under 5 (`TestAMassExpiryHasNoCallerWaitForAVolume`).

On real processes the p99 was 16, 25 and 31 ms with the change, and 24, 45 and 61 without, by turns. The host took up to a quarter of the core in those runs, so they show a direction and no more. The expiry took no longer.

### What it costs, and what is left

Callers that by themselves outrun the disk's volumes keep the backlog above three eighths for more of the time, and expiries then wait longer. That was not measured.

The caller alone took half of the core, and the expiry a further quarter. Whether the p99 is within 5 ms on a quiet machine has not been measured since the change.
