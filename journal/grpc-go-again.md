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
