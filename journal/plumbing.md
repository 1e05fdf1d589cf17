# Which of the API's plumbing earns its place

**Problem.** The hottest real edge takes 6,000 reserves a second, and much hand-written code served 140,000. The rule was that whatever gains
under a tenth goes. I gave each piece a switch, and ran `benchmarks/edge` with one piece off at a time. The last commit that has them all is 70457a8.

Figures are three runs on a 32-vCPU guest that ran nothing else, with 2 s at each rate. Its host withheld CPUs in one of them, which sets most
of the upper ends. CPU is the share of the edge's one core. It says little above 3,000 a second, as a busier edge shares each sync among more
requests. A first attempt on a shared machine was useless: one build's CPU at one rate varied from 40% to 62%.

| Stream | CPU at 250 | At 6,000 | p99 at 6,000, ms | At 100,000 | At 140,000 | MiB at the end |
| --- | --- | --- | --- | --- | --- | --- |
| Everything | 13-17 | 70-76 | 1.8-2.4 | 6.4-128 | 12-51 | 194-202 |
| The generated decoder | 14-21 | 63-76 | 1.9-6.7 | 4.9-65 | 10-40 | 238-243 |
| The generated decoder and encoder | 15-18 | 67-74 | 1.7-4.6 | 5.6-14 | 16-31 | 243-245 |
| No shedding and no turns | 12-18 | 61-74 | 2.0-14 | 3.4-133 | 3.2-132 | 185-216 |
| Go's own collector rule | 14-17 | 69-74 | 1.8-3.0 | 3.8-13 | 4.1-11 | 116-126 |

| JSON over HTTP/1.1 | CPU at 250 | p99 at 3,000 | At 6,000 |
| --- | --- | --- | --- |
| fasthttp and the shortcut | 15-21 | 2.6-6.2 | 5.0-34 |
| fasthttp and Connect | 17-23 | 5.0-28 | 38, 75, collapsed |
| net/http and a handler of our own | 18-21 | 4.2-9.9 | 12-60 |
| net/http and Connect | 19-23 | 4.3-28 | Collapsed three times |

**fasthttp and the shortcut stay.** Without either, an edge cannot serve the hottest real load over JSON.

## The hand-written codec went, and that cost more than this table shows

It gains nothing at 250 or 6,000 a second, and in the table its gain at the top is lost in the noise. With it went the unsafe strings, and the
rule that nothing may keep an id past its answer. I concluded that it gained under a tenth at the top too. That was wrong, or at least unproven.
Later, over 200,000 standing reservations, and with events in the core as well:

| p99 on the stream, three alternating runs | 50,000 | 60,000 | 70,000 | 90,000 |
| --- | --- | --- | --- | --- |
| The release | 2.7-4.0 | | 3.0-8.4 | 3.4-7.0 |
| The generated codec | 3.3-4.2 | 4.0-4.7 | 7.3-10 | 8.6-41 |
| The same, with up to 320 MiB of garbage | 3.1-5.9 | 4.4-11 | 12-17 | 13-43 |
| The same, with no collections | 2.9-3.4 | 3.1-3.4 | 3.0, 3.5, 117 | 4.5, 5.2, 426 |

So the cost is the garbage, about 1 KB for a reserve and its release by the sizes of the messages, and not the decoding. Collecting less often does not help,
and I infer that each sweep is then longer. I left the codec out, since the loss begins at ten times the hottest real load.
The next thing to try is to reuse the messages that a stream has sent, which are a third of that garbage. [That was done later](stream-garbage.md).

## The pacer stays, in a simpler form

| | Old pacer | `GOGC=100` | 50 | 25 |
| --- | --- | --- | --- | --- |
| MiB after 80 s at 3,500 unary reserves a second (one run) | 67 | 75 | 63 | 57 |
| MiB with 1.5 million live (one run) | 254 | 392 | 303 | 260 |
| p99 of JSON at 3,000 a second | 3.1-4.2 | | 3.8-27 | 5.2-18 |

I had hoped to replace it with one call of `SetGCPercent`, but no fixed value has both the memory and the tail. Its cubic rule for high rates
gained nothing, and is now one second's garbage, between 10 and 128 MiB.

## Shedding

Refusing gains nothing below overload, so these are floods beside another client that sends 2,500 reserves a second (shared machine, three runs, two in some cells).

| Flood | | The other client's p99 | Flood admitted a second | The flood's own p99 |
| --- | --- | --- | --- | --- |
| 8 streams, 800,000 a second | Refused by backlog | 2.8-6.2 | 259,000-408,000 | 51-61 |
| | **Turns alone** | 7.1-9.3 | 572,000-577,000 | 942-967 |
| | Neither | A fifth or more refused | 307,000-449,000 | 71-112 |
| Unary, 130,000 a second | Refused by backlog | 7.4-35 | 81,000-99,000 | 40-143 |
| | **Turns alone** | 6.0-9.0 | 110,000-126,000 | 154-410 |
| | Neither | 25, and once a fifth refused | 102,000-126,000 | 32-149 |
| JSON, 24,000 a second | Refused by backlog | 9.6-14 | 10,600-12,100 | 176-467 |
| | **Turns alone** | 12-13 | 22,200-23,700 | 101-213 |
| | Neither | 36-38 | 18,200-22,200 | 293-819 |

Turns are what protects other clients, and the limit on work in flight is what bounds memory behind a stalled disk. Both stay. The three ways of
refusing by backlog went. They admitted less, and their reading ahead was up to 288 KiB for each stalled connection. What was lost is a flooder's own quick refusal:
it now waits in its sender for as long as it is behind. With the generated codec, the other client's p99 beside the flood of streams is 14 to 24 ms, where the release gives 4.1 to 4.4.
Eight streams could also fill the limit on work in flight between them, so past half of it each stream now has one group of batches in flight at a time.

## Against Valkey

These are reserves a second with p99 within 5 ms, over 200,000 standing reservations, in three runs with Valkey 9.1 on the same core just before each.

| Way in | Headroom | Valkey |
| --- | --- | --- |
| Stream | 50,000; under 50,000; 70,000 | 10,000 three times, pipelined |
| Stream, on another guest | 60,000 three times | 10,000; 10,000; 12,500 |
| Unary gRPC | 25,000; 15,000; 20,000 | 7,500; under 5,000; 5,000, on 400 connections |
| JSON over HTTP/1.1 | p99 at 3,000 was 3.5 to 3.9 | |
| JSON over HTTP/2 | 4,000; under 3,000; 4,000 | |
