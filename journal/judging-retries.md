# What a load generator does after "quota on its way"

## The problem

Two things are wanted from one run: how often the one retry at `retryAfter` succeeds, and how first answers compare with an
ideal broker, which gets no second try. A retry that keeps its admit fills links further than the first answers did. Later
requests then meet fuller links, and the run is no longer the trace that the ideal broker saw.

## Options

All three are built, as `--retries`. The simulator, uninett2010, 10 ms refills, commit 48624c3, one seed:

| After the reject | False rejects | All rejects (ideal 5.14%) | Carried, of the ideal's | Retries admitted |
| --- | --- | --- | --- | --- |
| `none`: give up | 150 | 5.34% | 99.29% | not measured |
| `probe`: retry, and release an admit at once | 147 | 5.30% | 99.28% | 147 of 147 |
| `keep`: retry, and hold it | 213 | 7.04% | 99.82% | 213 of 213 |

## The choice

`probe` is the default: it measures the retry and otherwise gives the figures of `none`. `keep` misleads in both directions.
It flatters carried bandwidth, and it puts first-answer rejects 1.9 points from the ideal where the trace alone gives 0.2.
It stays as an option because it is what a real caller does.

Only "quota on its way" is retried, as the client package does. A false reject that said "link full" is never retried, but stays
in the denominator of the retry's success, so an edge cannot improve that figure by giving the other reason.
