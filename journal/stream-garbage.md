# Winning back the stream after the hand-written codec went

**Problem.** With the generated codec the batch stream kept its p99 within 5 ms only up to about 60,000 reserves a second, and was five times Valkey in four runs of six.
Beside a flood, another client's p99 was 8 to 24 ms, where the release 14e712e gives 4. All figures below are from a quiet 32-core guest, by `benchmarks/edge`, with the two
builds alternating. The shared machine had a load of 100, and was good only for profiles.

## Garbage

Three quarters of the edge's garbage was messages: 46% from the generated decoder, and 28% from the messages that show a reservation.

| Step | p99 at 70,000 a second, ms | Kept |
| --- | --- | --- |
| The generator's own pools for requests, and a pool of responses | 3.3 to 7.8; within 5 in four runs of nine | Yes |
| The same, with a collection every few seconds in place of one a second | 2.7 to 4.0 in six runs | Yes |
| The same, without the streams' turns described below | 2.8 to 4.7 in six runs | No: it gains nothing |

[An earlier trial](plumbing.md) found that collecting less often did not help. That was with three times the garbage, so neither step is enough by itself.
The pacer aimed at one collection a second whatever the load, and I infer that a busy core takes over 10 ms to catch up after each, which is enough to set the p99.
The trial allowed eight seconds' garbage. What is shipped allows twice the live heap, past 16 MiB a second, so that a small edge with costly JSON calls stays small.
It costs 60 MiB at 70,000 a second.

Pools have a trap: they keep a message's lists, and a request with 100,000 options has 14 MB of them. Only a batch in which nothing was refused goes back.

I did not build a decoder that walks a batch and reuses one message. By the profile it could save 0.4 µs of 6.3, which is under the tenth that hand-written plumbing must gain.

## A flood

A connection took a turn after each 8 KiB that it read, but that only filled its stream's inbox. When a sync made room, each stream then submitted up to 4,096 operations at once.

| Rule | The other client's p99, ms |
| --- | --- |
| A stream takes a turn after every 256 units of work | 8.9 to 11 |
| It takes one only after a heavy group | 6.1 to 7.1 in six runs, and 43 in a seventh |
| The release, which refuses by backlog | 3.7 to 4.9 |

The first rule was a wrong guess: the modest client reached 256 too, every thirty batches, and then queued behind the whole flood. In these runs the load generator is
itself 2.1 to 2.7 ms late at p99, against 0.5 at the release. I did not find why, and that time is in the figures.

## Where it stands, at b064142

| Run | Valkey, pipelined | Stream | Valkey, 400 connections | Unary gRPC | JSON's p99 at 3,000 | The release's stream |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 10,000 | 62,500 | 7,500 | 20,000 | 3.6 | 50,000, and again at 100,000 |
| 2 | 10,000 | 87,500 | 5,000 | 20,000 | 3.9 | 100,000, the highest tried |
| 3 | 12,500 | 75,000 | 7,500 | 15,000 | 29 | 100,000 |
| 4 | 10,000 | 87,500 | 7,500 | 20,000 | 3.3 | 100,000 |

In the third run, three experiments in a row had stalls of 70 to 100 ms with their usual medians: unary from 20,000 on, JSON, and the flood. That looks like the host, but I could not show it.

## What a plain Reserve costs

| | The release | Now |
| --- | --- | --- |
| Share of the core at 250 unary reserves a second, three runs | 14.8 to 16.4% | 14.6 to 17.3% |
| At 6,000 | 75.6 to 79.6% | 75.4 to 80.6% |
| p99 at 6,000, ms | 2.5 to 2.7 | 2.6 to 2.7 |
| A reserve and its release in batches of 256, by `cost`, four runs | 4.6 to 5.9 µs | 6.0 to 7.9 µs |
| p99 at 140,000 a second over 1.5 million live, ms | 3.7 to 4.3 | 55 to 204 |

At real rates the medians are 1% and 3% dearer, within the noise. In bulk it is a third dearer, and 140,000 a second is now all that the core can do, which is why that p99 is a queue's.
By profiles on the busy machine, about 0.8 µs of the 1.6 is the generated codec with its pools, and 0.4 µs is the core, over half of it for events. I left both, as they matter only beyond ten times the hottest real load.

## Cache warming

These are three runs of the stream over 1.5 million live, with and without it.

| | With | Without |
| --- | --- | --- |
| Share of the core at 250 a second | 15.3 to 16.9% | 14.5 to 17.5% |
| At 6,000 | 69 to 80% | 70 to 79% |
| p99 at 6,000, ms | 1.4 to 2.2 | 1.6 to 2.3 |
| A reserve and its release in bulk, µs | 5.6, 6.1, 7.7 | 6.4, 7.6, 7.7 |

It gains nothing at real rates, where a request comes alone. In bulk the medians differ by a fifth, but the ranges overlap. It stays for that and for what
[the table's own benchmarks](reservation-table.md) show, where it halves a batch's time in the table.
