# A power loss with nobody awake

## The problem

No disk is trusted by default, so every power loss fences the edge's quota. Its sessions are restored, but each renewal is charged afresh, out of what the fence leaves.
When nine virtual machines rebooted, 585 live sessions were dropped. Two things took the renewals' room: the slack inside the fence, and new admits.

## What each change gives

One edge loses power for 20 s, and nobody acts. It has 3,750 sessions and an uplink of its own. These are single runs of
`go run ./benchmarks/recovery/outages -only power-loss-untrusted -fill F`. Dropped sessions are with 90 s ttls. False rejects are with hour-long ttls that nobody renews, where keeping room for renewals can only do harm.

| | Dropped at 44% | at 60% | at 90% | False rejects at 44% | at 60% | at 90% |
| --- | --- | --- | --- | --- | --- | --- |
| f8b4096 | 1,637 | 2,294 | 2,914 | 2,486 | 3,645 | 5,379 |
| Renewals first, keeping room for all of them | 1,604 | 2,289 | 2,909 | 5,663 | 5,975 | 5,975 |
| Lean slack alone | 0 | 640 | | 0 | 879 | |
| **Lean slack, and room for those that are likely to renew** | 0 | 593 | 2,834 | 1 | 876 | 4,908 |

The first figures at 90% are from the tree just before this change, whose false rejects equal the release's.

I had expected the order of requests to matter most, and it is the slack. Here renewals come twelve times as often as new requests, so they get there first anyway. The order matters when newcomers
rush in first. In `TestRenewalsComeBeforeNewAdmits`, none of 150 sessions renewed without it and all do with it, on a link 30% full.

## Renewals first

| Option | Verdict |
| --- | --- |
| Fetch quota for all restored reservations, and keep it for them | It would also protect them from other edges. But it lies idle on a shared link if they cannot pass the uplink, or never renew. Not built. |
| Keep room only once a renewal has been seen | A rush of newcomers just after the start would take it all. Not built. |
| Reject a newcomer if the link would then lack room for every restored reservation | Built. It more than doubled the false rejects of callers who never renew. |
| **The same, scaled to twice the part that is seen to renew** (chosen) | It starts at all of them, and begins to fall once eight have ended with no renewal. |

At first a twentieth of the restored reservations counted as having renewed. That was far too slow to learn: `sim --scenario faults --edges 32 --seed 21`, in which nobody renews, had 1,032 false rejects.
A hundredth gave 605, and a fixed eight, four and two gave 33, 5 and 4. Eight still lets a few callers hang up before the first renewal comes.

The room is the steward's last word on the link, so nothing is fetched ahead. An edge that is cut off goes by its own slack.

## What lean slack costs

An untrusted edge that has a link to itself keeps at most 55% of it while it is under 45% full. In eight scenarios at 48 edges, with and without that limit, false rejects differed by at most 3 in seven.
In `primetime` four seeds gave 595, 618, 570 and 517 with it, and 513, 604, 598 and 554 without.

## What is still lost

The limit is for links with one sharer. When six of a region's eight edges return from a blackout, the slack of all eight is frozen on their metro link. At 44% full, 7,072 sessions
are still dropped, against 9,533. One `fence end all --keep-restored` within a ttl, or `trust_disk: true`, avoids that.

## Keeping and dropping in slices

`fence end` used to read the whole book three times in one step, which took 0.5 s at 1.5 million reservations, and gave no events. The restored reservations are now summed as they come and go, in a table
like that of the ordinary ones. Renewals needed those sums anyway, and an order reads them at once. Each reservation is then kept or dropped by itself, with its event, and what is set aside for
it falls as it does. A restart in the middle simply goes on, since the order is in the log and so is each change.

At that size, keeping takes 2.2 s in all, merging a late backup 4.5 s, and going into doubt 1.4 s, in simulated time with a third of the core.
The longest real steps, in three runs of `BenchmarkRestored` on a quiet machine, were 4.7-5.4 ms to keep, 0.5-6.6 to drop, 4.8-6.8 to merge and under 1 to doubt. They had been 394-411 ms to keep, 1,346-1,843 to merge and 366-395 to doubt.
