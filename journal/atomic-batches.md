# Atomic batches

A call has two directions, and a batch could admit one and reject the other. A later part must also see an earlier one: a Modify and then an Extend of one id, or a Release whose room a Reserve takes.

## How a batch is tried

| Option | Why not |
| --- | --- |
| Check every part, and then apply them all | Each rule would be written twice, and no part would see those before it. |
| Apply the parts, and undo them | Too much has no inverse. A route whose last reservation goes leaves its move, an entry is marked as stated in the log, a route is marked as noted, and the policy learns of a request. |
| **Run the usual handlers in a trial** | Chosen. The other two were argued from the code, and not built. |

At first a trial changed only sums, as follows, until [that was replaced](#one-implementation).

A trial changes only sums: each share's use, the links' sums and the holders'. Reads go through a small map of the ids that it has changed. All of that is taken back in every case.
If each part succeeded, the recorded changes are then made by the code that makes any other, with its assertions. An assertion says that the trial has logged nothing.

No format is new, so batches work before `finish-upgrade`. The records of one step share a frame, and a disk, a copy and a lost tail each have a frame whole or not at all.

## The policy sees one request

The first version put each part to the policy by itself, and summed the needs only after one fell short. A batch that released 90 Mbps, reserved 80 and raised that to 85 was then rejected at its third part, although it needed no quota at all.
The policy guards slack for retries and sheds a share of a full link's requests, and a batch of n parts ran that risk n times.

Now the batch is weighed once, for the highest that its running total gets on each share. A part is weighed by itself only to pick among its options, greedily and in order.
A rejection thus asks for the quota of every part, under the first part's key, and one retry is enough. It is reported on the first part with which the total is too much.

What a part frees of an overdrawn or a lowered link is [not the batch's to spend](bugs/a-batch-spent-room-that-it-owed.md).

A part with an error is reported ahead of an earlier part that only lacks quota, since no retry could help.

## Waits and repeats

A batch waits as one request, holds nothing meanwhile, and takes a place among the waits for each part. It is never kept behind another request, since it might have to follow several: those get their last decisions first.
A repeat is each part's repeat. So `aborted` speaks only for its own attempt, and an answer about the edge, such as a disk that is not saving, is every part's.

## Cost

`BenchmarkAtomic` on a loaded machine, where a lone Reserve and Release took 4.0 to 4.8 µs: 10.6 to 11.5 µs in batches of two, and 7.2 to 7.9 µs in batches of 1,000.
A batch is one step, so one of 1,000 holds every other caller up for about 4 ms, and for 14 to 17 ms at the worst that was seen. The API therefore allows a listed tenant 128 parts.

## One implementation

The map of changed ids grew rules of its own, for what is long, covered, barred and dead, and how much memory it would take. Two of them [ended the process](bugs/a-batch-was-tried-by-other-rules.md).
A guard for each would have left the next reader of the book to make the same mistake.

| Option | Why not |
| --- | --- |
| Keep the map, and hide the book from the handlers | The map would still decide for itself what a change does to the sums. The lasting tombstones of a break would need a copy too. |
| Apply the parts for good, and undo them after a failure | The log, the events, the policy and the moves still have no inverse. |
| **Apply them to the book and the sums, undo that in every case, and apply them again** | Chosen. The other two were argued from the code, and not built. |

So `admit`, `free` and the others now run in a trial as they do outside one. They skip only telling the log, the events, the policy and the routes.
The undoing knows no rule. The book puts back each key as it was, in its old slot, so that a listing or a compaction can go on. Each sum is counted again with the other sign.
A tombstone is taken off its row, and not merely cancelled, or batches that fail would take memory for which no tenant is charged.

What stays apart is `quota.Trial`, which adds up what the parts need, since the policy is to see one request. It [differed from the lone calls in two ways](bugs/a-batch-blamed-the-wrong-part.md), both of which only chose among refusals.

### Choices that a request can do without

A repeat of an `Ensure` asks for a raise, and renews if that is refused. A trial took every lack of quota as the whole batch's, so the handler never heard the refusal.

- Letting the search count "stay as it is" as one more option was the first idea. The search stops after 128 parts, so a batch of 65 repeats would still have expired.
- Telling the blamed part and trying again takes a trial for each part.
- Such a choice is now weighed in its turn, and its refusal is a real one. If the batch is then rejected, it is tried once more with no such choice. That forgoes every raise where one might do, and the next repeat makes up for it.

### Checking it

`TestCallsAndBatchesAgreeWithAPlainReference` holds random calls and batches to the manual's rules on a plain map, with tenants, limits, groups, options, `short_ttl` and a class on trial.
It demands the very answer wherever the reference has only one, and otherwise one that fits. `FuzzCalls` has no reference, and adds bad fields, lost disks, cuts and lowered links.
Its first version found neither of the two crashes of 0.9.0 in 400 seeds. It now makes thousands of tombstones and eight times the calls, and finds the first at once.

### What it costs

The machine was busy, so for a lone `Reserve` and `Release` both builds ran at once on one core. Four runs of `BenchmarkReserve` took 3.63 to 4.05 s of its time with 0.9.0, and 3.59 to 3.98 s now.

`BenchmarkAtomic` ran five times for each, in turn. These are the µs of a `Reserve` and a `Release`.

| Batches of | 0.9.0 | Now |
| --- | --- | --- |
| 2 | 8.9 to 11.8 | 10.3 to 11.7 |
| 1,000 | 4.9 to 6.0 | 6.4 to 7.6 |

So a large batch takes about a quarter longer. None of this touches the disk or the quota, so `trust_disk` makes no difference to it.
