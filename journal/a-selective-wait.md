# A selective wait

## The problem

With `wait` in the topology nearly no caller sees a false reject, but 1.1% to 3.7% of requests wait for a refill. Most of those cross a link that is past 95%, where a rejection breaks no promise.

## The design

The API marks a wait that came from the topology. If such a request lacks quota, and any link that it needs is known to be past 95%, it gets its answer at once. A request's own `wait` is not selective, since its caller has asked for it.

- Only the first decision is selective. One that has begun to wait has lost its 5 ms already.
- A request with lower options, and any `Ensure`, is decided a second time as at the end of a wait, so that it takes what fits.
- One whose options name several routes always waits. Its first route may be past 95% while the second only lacks quota, and the rejection would name the first.
- A restored reservation that waits for its cover lacks no slack in the policy's sense, so it waits as before.

## What "known" means

A link that the steward has called full is known, since the steward says when that ends. Otherwise the edge has only the steward's last word of the fill, and other edges may have freed some since.
It takes the fill for a random walk, whose variance follows from the link's turnover, the age of that word and the size of a large request. Word that is over a second old counts for nothing.

Each cell has the false rejects a million, and the share of requests that waited. All runs last 6 s.

| Standard deviations of margin | `evening`, 200 edges, seed 41 | `rings`, the same | `evening`, 400 edges, seed 9071 |
| --- | --- | --- | --- |
| No wait | 2,828 | 6,640 | 9,051 |
| 0.5 | 64; 0.40% | 103; 0.68% | |
| 1 | 0; 0.43% | 24; 0.73% | 269; 1.21% |
| 2 | 0; 0.44% | 0; 0.81% | |
| 2, and the request's own size counts as a large one | | | 86; 1.27% |
| **4**, likewise | | | 21; 1.32% |

I chose 1 from the small runs, and that was wrong. With 400 sharers a quiet edge has seen hardly any sizes, and the steward has not heard of many small releases. The false rejects that remained were all on links between 92.9% and 95%.
A wide margin costs few waits, so it is 4. The last column was therefore tuned on, and the manual's figure for that one run is not fresh.

## A link that has emptied

A model tester found the wait skipped on links that were not past 95%.

- The edge had itself just released 5% of a link that was called full. Its own use now counts there too.
- Another edge had done so on a link at 96%, which is not called full, so the steward told nobody. It now tells each edge that it last told of a fill past the promise, once over 7% is free.
- A steward that can grant nothing for a while calls its links full, however empty they are. That no longer counts, and nor does the word of a steward that is silent.

What another edge frees and keeps within its band is still unknown to all, until the word is a second old. Plain callers had the same 397 false rejects with the steward's new word, and the same 0.64 messages a request. In a tighter run they had 1,121 where they had had 1,107.
The scenario `release`, with 24 edges and this wait, shows no gain: 15 false rejects in 60,057 became 17. A wait that is never skipped leaves 12 there, so most of those have another cause.

## The aim that cannot be met

The aim was that under 0.5% of requests wait. Every request that would be falsely rejected must wait, so the share cannot be much below the plain callers' rate of false rejects, which is 0.9% in the last column.
It came to between 1.3 and 1.8 times that rate in the six scenarios. The aim came from seeds with 0.26%. Only hints or low starts make fewer wait.
