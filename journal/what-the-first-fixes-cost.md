# What the first fixes after 0.7.0 cost

Each build ran three times, in turn with f3e7481d, on a quiet 32-core AMD EPYC virtual machine whose nodes share one disk. Every run is shown, in order.
The fixes were measured together, so which of them costs what is inferred.

| `bench --scenario stadium`, 12 edges | f3e7481d | 74284d82 |
| --- | --- | --- |
| p99 of the fleet, ms | 2.88, 2.17, 2.32 | **5.44**, 4.99, 4.32 |
| Edges over 5 ms | 0, 0, 0 | **6, 2**, 0 |
| An edge's mean sync, ms | 0.56, 0.51, 0.54 | 1.47, 1.44, 1.28 |
| Messages to and from backups, a request | 0.095 in each | 1.46, 1.48, 1.54 |
| The median edge's part of a core | 15%, 14%, 15% | 33%, 33%, 31% |
| Rejected, beside an ideal broker's 16.41% | 15.91%, 15.90%, 15.87% | 15.96%, 15.90%, 15.90% |

| `benchmarks/edge` and `benchmarks/gateway` | f3e7481d | 7516ac2d |
| --- | --- | --- |
| p99 of unary gRPC at 250 a second, ms | 1.30, 1.92, 1.19 | 1.46, 2.01, 1.63 |
| The same on a trusted disk | 1.07, 1.85, 1.95 | 2.21, 1.96, 2.67 |
| At 6,000 a second | 2.25, 4.77, 2.75 | 2.72, 2.72, 3.20 |
| The same on a trusted disk | 2.38, 3.33, 3.65 | 3.90, 3.15, 4.42 |
| A Reserve and its Release in batches, µs | 8.08, 10.02, 8.49 | 10.83, 8.41, 10.23 |
| p99 that a gateway adds at 2,000 a second, ms | 0.43, 0.42, 0.43 | 0.32, 0.16, 0.25 |
| p99 that the gate adds | 1.99, 2.51, 2.17 | 3.33, 2.49, 2.46 |

Most of the first table is the shorter tail: each frame now goes to two backups at once, and each syncs it. Twelve edges on one disk thus queue behind three times as many syncs.
An edge with its own disk has only its own two copies' syncs beside its log, so it should lose less. That was not measured.
The trusted rows also have [the second sync](two-syncs-again.md). Both fixes stay, since they keep confirmed data.

## Room on small disks

Where a disk is too small for `copy_size`, an edge's own log now gets a fifth of it and not a third, so that a backup's refill fits. Such an edge holds about 40% fewer reservations.
Two older cases can no longer fill their edges, and prove nothing: `full-disks-wedge-copies` and, we infer for the same reason, `kh9-small-backup-on-larger-disks`. Both are unchanged. The first holds with `MIB=54` in place of 32.

In one run, three edges of f3e7481d with 16,000 reservations each on 32 MiB were upgraded. They went on renewing all of them, and their backups caught up. The one that was asked refused new ones.

## What still held

| Check | Build | Result |
| --- | --- | --- |
| The scripts of the 119 fixed bugs | 77434e71 | 118 hold. `refresh-hides-a-lost-raise` no longer loses a raise, and has a replacement that holds. |
| The older cases that held on f3e7481d | 6dfcaf58 | 176 of 180 hold, and none shows its bug. Two are above, and one outlasts the five minutes that each was given. `put-back-by-region` proves nothing: its fleet does not start, we infer because its restore of files is now noticed. |
| Chaos, 8,000 seeds from 92,000,000 | bd2e473b | 92007913 fails `usurper`. Chaos expects a node to heed a sender that has no authority in its plan. The check is unchanged. |
| Chaos, 12,000 seeds from 93,000,000 | 6dfcaf58 | None fails. |
