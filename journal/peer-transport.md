# How nodes talk: plain frames over TLS

## The problem

An edge talks to dozens of peers, a steward's leader to hundreds, and nearly all of it is sparse. Three needs pull
apart: a refill must not wait behind a backup, a healed partition must carry messages again within about a second,
and a start of hundreds of slow machines must not be mistaken for a partition.

## gRPC streams or plain frames

I did not build both. The starting measurements already compared them, one core at each end:

| | gRPC stream, static windows | Length-prefixed frames over crypto/tls |
| --- | --- | --- |
| CPU per sparse message, 400 connections, send / receive | 100-121 / 79-82 µs | 91-109 / 59-68 µs |
| Saturated | 0.6-0.7 / 0.7-0.9 µs | 0.15-0.24 / 0.3-0.5 µs |
| Receiver's memory for each connection | 68-70 KiB | 40-44 KiB |

They recommended gRPC, since the CPU saved is small. Memory decided against it: a leader with 1,000 connections
would spend 68 MiB on them, and an edge has 64 in all. The rest of what I needed (dropping when full, dialling
twice at once, answering on the caller's connection) would have been code around gRPC, not in it. The price is
about 970 lines of our own, with a fuzz test on the frame reader.

## Large messages

A body over 16 KiB goes in pieces, and small ones pass between the pieces. `TCP_NOTSENT_LOWAT` keeps the backlog in
our queue, where it can be passed. One lane for each message class was my first idea. Reading the message types ended
it: a Report changes class when it is only a renewal, and a gap in its sequence numbers costs a full resend. So small
messages share one ordered lane, and wait only behind a large one of their own class.

The first version had a bug that I found by rereading. When a cut discarded a half-sent body, the next body's pieces
were appended to it. First pieces are now marked.

## Dead connections

Pings of our own would add two sparse messages to every unanswered one, and would take a busy or paused peer for a dead
one, sending it handshakes when it can least afford them. So the kernel decides: a connection ends when the other
kernel has acknowledged nothing for 1.5 s. Dialling runs one patient attempt (10 s) beside a new short one every 400 ms,
and only the winner shakes hands, with 30 s to do it.

Three edges in network namespaces, with one bridge port silently dropping everything. Time from the heal until that
edge admitted more than its old quota, one try each:

| Cut for, s | 0.5 | 1 | 1.5 | 2.2 | 3.3 | 5.1 | 8 | 13 | 21 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Refill after, s | 0.19 | 0.05 | 0.41 | 0.68 | 0.02 | 0.08 | 0.21 | 0.02 | 0.26 |

## The storm at the start

400 edges confined to 8 cores all admit after 28 s. They open about 19,000 connections, and handshakes are 23% of the
CPU. Short dials that lost their race showed up as 2,802 warnings of peers turned away, so a connection that closes
before its handshake is no longer logged. Neither 1,000 nodes nor a slow network was tried here.
[busiest-node.md](busiest-node.md) takes this up for a leader of 680 edges.
