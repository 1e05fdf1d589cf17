# Atomic batches

A call has two directions, and a batch could admit one and reject the other. A later part must also see an earlier one: a Modify and then an Extend of one id, or a Release whose room a Reserve takes.

## How a batch is tried

| Option | Why not |
| --- | --- |
| Check every part, and then apply them all | Each rule would be written twice, and no part would see those before it. |
| Apply the parts, and undo them | Too much has no inverse. A route whose last reservation goes leaves its move, an entry is marked as stated in the log, a route is marked as noted, and the policy learns of a request. |
| **Run the usual handlers in a trial** | Chosen. The other two were argued from the code, and not built. |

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
