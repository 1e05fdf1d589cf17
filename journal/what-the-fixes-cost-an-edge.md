# What the fixes cost one edge

cadb773 and 13bad38 took turns on a quiet 32-core virtual machine (AMD EPYC, no TLS on the API, an untrusted disk), each with its own `benchmarks/edge`. The first run of each was a warm-up, and is in brackets. No run is left out.

```sh
CGO_ENABLED=0 go build -o bin/ ./cmd/headroom ./benchmarks/edge
edge="bin/edge -binary $PWD/bin/headroom -core 3"
$edge -clients 1 -transport grpc -rates 250,6000 -window 6s top
$edge -clients 4 -live 200000 -rates 37500,62500 -window 4s top
```

| Reserves a second | cadb773: p99 in ms | 13bad38: p99 in ms | cadb773: MiB | 13bad38: MiB |
| --- | --- | --- | --- | --- |
| 250, unary | (1.58), 1.44, 1.54, 1.84, 1.29 | (1.70), 1.77, 1.34, 1.37, 1.48 | 42 to 44 | 43 to 45 |
| 6,000, unary | (2.61), 1.85, 2.05, 2.19, 1.94 | (2.73), 2.56, 1.93, 2.06, 2.16 | 62 to 64 | 70 to 73 |
| 37,500, streams | (2.88), 2.59, 2.35, 2.64, 2.64 | (2.77), 2.42, 2.53, 2.69, 2.50 | 127 to 134 | 120 to 143 |
| 62,500, streams | (12.41), 3.12, 4.01, 3.36, 3.50 | (3.68), 4.22, 3.74, 3.57, 3.76 | 171 to 173 | 180 to 186 |

Each median p99 lies within cadb773's range. The core is 1 to 3 points busier at 6,000 a second, and memory is up by 13% there, past the aim of 64 MiB. We expected the disk space that a growing log now claims early to show in the tail.
It may: the worst second at 6,000 was 5.6 ms in one run, where cadb773's was at most 3.2. Four runs cannot tell. Trusted disks, which pay a second sync, were not run here.

## Again, at 376993c

The method was the same.

| Reserves a second | cadb773: p99 in ms | 376993c: p99 in ms | cadb773: MiB | 376993c: MiB |
| --- | --- | --- | --- | --- |
| 250, unary | (1.35), 1.32, 1.28, 1.53, 1.61 | (1.43), 1.49, 1.49, 1.54, 1.74 | 42 to 44 | 43 to 45 |
| 6,000, unary | (2.05), 2.27, 2.21, 2.43, 1.85 | (2.16), 2.27, 2.14, 2.38, 2.40 | 62 to 67 | 70 to 72 |
| 37,500, streams | (2.86), 2.17, 2.21, 2.73, 2.78 | (2.65), 2.53, 2.91, 2.67, 2.81 | 112 to 133 | 122 to 137 |
| 62,500, streams | (8.77), 3.29, 2.94, 3.47, 8.64 | (3.42), 3.34, 4.48, 4.19, 4.77 | 172 to 179 | 182 to 186 |

Each median p99 is higher, by 4% to 28%, although it lies within cadb773's range.

These are the false rejects a million in `headroom sim --scenario NAME --edges 400 --seed 11`. Links that are not thin had at most 2.0 of them, and 2.7 on cadb773.

| Version | `evening` | `kickoff` | `backbone` | `rings` | `longtail` | `calls` |
| --- | --- | --- | --- | --- | --- | --- |
| cadb773 | 1,792 | 2,703 | 10,334 | 10,170 | 6,963 | 714 |
| 376993c | 1,749 | 2,668 | 10,391 | 10,075 | 6,832 | 689 |

## Under faults

`headroom sim --scenario faults --edges 32 --seed 21` has 1,033 false rejects at fd306da, and 33 on cadb773. Up to its first lost disk it has 2, so the rest is most likely the minute in which that edge takes no new ids.

## At the end of the fixes, 96ec70c

The method was the same. The machine was noisier, for both versions.

| Reserves a second | cadb773: p99 in ms | 96ec70c: p99 in ms | cadb773: MiB | 96ec70c: MiB |
| --- | --- | --- | --- | --- |
| 250, unary | (1.37), 1.42, 1.61, 1.94, 1.74 | (1.70), 1.77, 1.73, 1.85, 1.66 | 42 to 43 | 44 to 45 |
| 6,000, unary | (2.05), 2.54, 2.19, 3.49, 3.20 | (2.62), 2.61, 2.37, 2.64, 3.01 | 60 to 62 | 70 to 71 |
| 37,500, streams | (2.65), 2.22, 2.30, 2.88, 9.41 | (3.57), 2.38, 3.12, 3.62, 3.85 | 113 to 134 | 125 to 139 |
| 62,500, streams | (9.15), 4.22, 3.13, 5.50, 3.42 | (6.43), 3.66, 6.14, 7.29, 3.90 | 171 to 177 | 182 to 186 |

The median p99 on streams is about 30% higher, and the core is 1 to 3 points busier at every rate. At 62,500 a second, two runs of four missed 5 ms, where one of cadb773's did.
The six scenarios' false rejects are exactly those of 376993c.
