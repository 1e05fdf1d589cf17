# 400 edges beside steward machines, and the 1,000 that were not run

## The question

At f8b4096 a third of the edges missed 5 ms on separate machines, and the leading edges had 50 ms. [Steward machines](steward-machines.md) and [one wake-up for a request](one-wake-up.md) were each tuned on
16 machines or fewer. This run asks what they give together at full size. It cannot say what each gives by itself; those two entries do.

## Method

The build was 12264e8. There were 400 one-core edges, 16 four-core steward machines and a judge. The trace was `evening` with seed 1, for 30 s. The order was new, old, bare, new, old, and new with `--outage`,
all on the same machines. The old release left the steward machines idle, so the new one had 64 cores more.

[The published page](figures-at-36f29d99.md#on-separate-machines) has the table. These figures are not in it:

| | f8b4096 | New | With the outage | Bare |
| --- | --- | --- | --- | --- |
| Fleet p50, ms | 1.02 | 0.85 | 0.83 | 0.65 |
| A refill's p99, ms | | 15; 17 | 13 | |
| The most connections of an edge | 399 | 20 | 33 | |
| The median edge's share of its core | 14% | 9.6% | | |

The runs' own files were lost afterwards. The figures here are from notes that were taken from them.

## What it shows

- **The fleet keeps promise 3 for the first time, and not every edge does.** The bare server has one edge over 5 ms on the same machines, and Headroom has 8 to 10. Which work those edges waited for was not traced.
  A request still costs [seven context switches, where the floor is three](one-wake-up.md).
- **Real false rejects are now below the simulator's**, at 2,600 against 2,977 a million. The simulator assumes a refill of 10 ms, and the real one takes 5.5. The old release had 1.5 times the simulator's.
- **A refill came out below its "floor"**, at 0.7 of two round trips and a sync. So that sum is no floor. The round trip is timed from the judge to a sample of the machines, and may overstate the one between two four-core steward machines. That was not checked.
- **Messages hardly fell.** Most are rebalancing on thin links, which [no variant of the policy](thin-links.md) brought near the aim.
- **The largest edge uses more memory than before**, 83 MiB against 66, although the median is the same. [A later comparison on one core](edge-against-f8b4096.md#why-memory-grew) found a likely cause in the collector's pacing, which is mended. The fleet was not run again.

## The run on 1,000 machines

It was not made. A cluster of that size was started, and then left idle until it had used up the machine time that there was, with no run begun. So nothing here shows that the steward machines
carry 250,000 reserves a second. The [saturation figures](steward-machines.md#where-one-machine-saturates) suggest that the busiest of 40 would be past its limit.

The lesson is in the order of work. A large cluster is paid for by the minute, so its start, its run and its return should follow each other with nothing between, and it should be held no longer than the run needs.
