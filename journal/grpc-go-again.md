# Is our own HTTP/2 server still worth having?

`serve/rpc` is 1,700 lines that grpc-go would replace. It was kept for a top rate that no real edge reaches, so the question was put again at a busy edge's rate: it stays only if it gains a tenth at 6,000 reserves a second.

`experiments/oneport/grpc-go.patch` serves the same edge with grpc-go, with 128 stream workers, fixed windows and the generated codec. It is favoured, since it lacks our limits on memory, and JSON over HTTP/2.
Both ran `benchmarks/edge -transport grpc -rates 250,3000,6000 -window 5s top`, four times in turn, on one core of an idle 32-vCPU guest. Each reserve is later released, so there are twice as many calls.

| Reserves a second | Server | p50, ms | p99, ms | CPU | MiB |
| --- | --- | --- | --- | --- | --- |
| 250 | Ours | 0.70-0.78 | 1.1-1.4 | 12% | 42-43 |
| | grpc-go | 0.79-0.89 | 1.4-1.6 | 14-15% | 43-45 |
| 3,000 | Ours | 0.80-0.90 | 1.6-2.1 | 51-55% | 48 |
| | grpc-go | 0.90-1.04 | 2.9-3.8 | 61-65% | 69 |
| 6,000 | Ours | 0.83-1.01 | 1.9-2.7 | 66-70% | 61-63 |
| | grpc-go | 1.07-1.26 | 5.7-10.2 | 78-82% | 104-105 |

Ours stays. At 6,000 it takes 14% less of the core, and grpc-go missed the promise of 5 ms in all four runs. The memory suggests that the tail is grpc-go's garbage, but I did not trace it.

## Again, with one journal for each node

A node now syncs far less, so the question was put once more: would grpc-go and net/http keep 5 ms at 6,000 reserves a second on one core? **They would not.**

The patch now applies to 5cdddeb4. It serves gRPC with grpc-go, and JSON with net/http and Connect, which also take HTTP/2 if `ONLY_NET_HTTP` is set. The figures above are of its earlier form.
Both builds ran `benchmarks/edge -rates 6000 -skip saturated -window 4s beside` alone on a core of an idle 32-vCPU guest, three times in turn.

| Way in | Our p99, ms | Theirs | Our share of the core | Theirs |
| --- | --- | --- | --- | --- |
| gRPC without TLS | 4.2, 3.8, 3.5 | 9.6, 6.5, 12.2 | 79-80% | 88-91% |
| gRPC with TLS and a token | 4.4, 4.6, 4.5 | 7.1, 7.0, 7.1 | 81-82% | 88-91% |
| JSON over HTTP/2, likewise | 6.2, 6.2, 5.9 | 118, 72, 123 | 86-87% | 98-99% |
| JSON over HTTP/1.1, likewise | 14, 10, 15 | 59, 75, 52 | 93-94% | 98-100% |

Ours stay. They too miss 5 ms in JSON at this rate, where the core is nearly full.
