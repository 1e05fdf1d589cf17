# Distant steward rejects below the promise

**Found by** a model tester, on real processes of f3e7481d. It is **open**. Eight changes to the policy were tried, and none ended it.

- **Takes:** plain use: Poisson requests for 120% of a link, held for about 4 s.
- **Seen:** at a round trip of 40 ms, 4.5% of settled first tries got `QUOTA_ON_ITS_WAY` at 91% to 95% reserved (2 of 2). At 20 ms 0.34% did, and at 10 ms 0.06%. With holds of 14 s none did.
- **Control:** with no delay, none in 16,598 (2 runs, on the same busy cores).
- **Cause:** the slack that an edge needs grows with the refill time. At 80 ms each of the six gets about two requests within a refill, and often four or five. The last 5% of the link is 60 Mbps for each, or 2.4 of the largest requests. So the link is thin in effect.

**Attempts.** The case's demand ran for 200 s on the link model of the policy's tests, with one seed. These are false rejects, in percent of first tries.

| Change | Refill of 4 ms | 20 ms | 40 ms | 80 ms |
| --- | --- | --- | --- | --- |
| None | 0.00 | 0.11 | 1.15 | 4.27 |
| Never call the link full | 0.01 | 0.08 | 1.05 | 4.27 |
| Call it full regardless of a trip's turnover, which was the first guess at the cause | 0.00 | 0.06 | 0.96 | 4.47 |
| Keep nothing in the pool | 0.00 | 0.10 | 0.89 | 4.60 |
| Hand back later, by twice a refill's swing | 0.01 | 0.29 | 1.42 | 4.47 |
| By eight times | 0.23 | 1.85 | 3.83 | 6.07 |
| Wider bands, by a hundredfold price for a message | 0.03 | 0.22 | 1.17 | 4.70 |
| Fetch nothing for retries above 90% | 0.00 | 0.04 | 0.28 | 1.41 |
| That, and hand back later | 0.00 | 0.20 | 0.90 | 2.60 |

The pool holds only 0.2% of the link, so little is left to deal. The one change that helps takes away what makes a retry or a `wait` succeed, and still misses the promise. None was kept.

**Test.** `TestKnownIssueADistantStewardRejectsBelowThePromise` shows it in the simulator, and `distant-steward-rejects-below-the-promise` in `experiments/cases` on real processes.
