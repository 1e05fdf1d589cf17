# Distant steward rejects on a half empty uplink

**Found by** a model tester, on real processes of f3e7481d. It is **open**. The cause was read in the code, and no fix has been tried.

- **Takes:** plain use: 11 Poisson requests a second on an edge's own 1 Gbps uplink, untrusted disks, and a round trip of 40 ms.
- **Seen:** 0.55% to 0.63% rejected, from 50% reserved (2 of 2). The control, with no delay, had none in 6,871.
- **Cause:** `soleBand` and `fullerBand` (policy/sole.go) size the slack by the capacity and the largest request, and not by the request rate or the refill time.

**Test.** The case `distant-steward-rejects-on-a-half-empty-uplink` is expected to fail.
