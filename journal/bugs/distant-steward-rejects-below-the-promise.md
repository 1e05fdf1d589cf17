# Distant steward rejects below the promise

**Found by** a model tester, on real processes of f3e7481d. It is **open**. The cause was read in the code, and no fix has been tried.

- **Takes:** plain use: Poisson requests for 120% of a link, held for about 4 s.
- **Seen:** at a round trip of 40 ms, 4.5% of settled first tries got `QUOTA_ON_ITS_WAY` at 91% to 95% reserved (2 of 2). At 20 ms 0.34% did, and at 10 ms 0.06%. With holds of 14 s none did.
- **Control:** with no delay, none in 16,598 (2 runs, on the same busy cores).
- **Cause (inferred):** `settleFull` (policy/full.go) takes one trip's turnover out of the last 5%, and the slack that edges need (`comfort`) grows with the refill time. So the link is thin in effect.

**Test.** The case `distant-steward-rejects-below-the-promise` is expected to fail.
