# Trying the hot edge

A model tester attacked the changes that use memory again: [a request without garbage](request-path.md), [a hot edge's storage](hot-edge-storage.md), and [a backlog that stands aside](floods.md).
That took 40 minutes, on seven cores of a machine with a load of 70 to 120. **No byte was seen to be used after its owner had reused it.**

## One find: standing aside costs twice what was recorded

The changelog said that a flood of single calls gets up to 30% less through. It loses about half, and up to 60%, if another tenant always has one call open. That caller needs only 350 to 800 calls a second.
The backlog waits through the caller's syncs too, so the core then idles while work is waiting. A tenant that needs over half of an edge can no longer catch up beside such a caller.

These are three runs by turns, of 64 unary callers at an edge with one core, beside one caller of another tenant that never rests.

| Build | The busy tenant's calls a second | The core in use | The other's median, ms |
| --- | --- | --- | --- |
| Before these changes | 6,400; 6,300; 7,200 | 92% to 94% | 1.7; 1.8; 1.6 |
| A budget of half, as shipped | 3,000; 3,600; 3,400 | 65% to 73% | 1.6; 1.4; 1.1 |
| A budget of a quarter | 5,200; 4,400; 4,800 | 78% to 82% | 1.6; 1.5; 1.5 |

In seven more pairs of runs, with up to 256 callers or with batches of eight, the loss was 49% to 62%. Beside 100 calls a second it was within the noise, and both budgets took a third off the other's median.
Streams kept their ration of 50,000 operations a second throughout.

The budget is a trade that was made on purpose, for the p99 of a tenant with 500 calls a second. This machine was too noisy to time that, so I left the budget and corrected the changelog.
A quarter is `workPerAside = 3`. It is worth timing on a quiet machine.

## What held

**The load.** Each id had 12 to 128 bytes. Its owner, group, class, route, rate and note all followed from its hash, so any answer, event, listing or record of a rejection showed by itself if it had another's bytes.
Three tenants used all seven operations, with waits, options and atomic batches. They called by streams with and without tags, unary gRPC, JSON over both versions of HTTP, protobuf over Connect, and the gateway.
Up to a fifth of the calls were cancelled midway, and connections were dropped every few seconds. Six readers followed the events, and had to agree on each.

Most runs ended by erasing the edge's disk and its standby's. Every lasting reservation, and the event of every confirmed admit and release, then had to come back from the backups.

| What | How much |
| --- | --- |
| Pauses, cuts, lost packets, slow, stalled and full disks, kills, stops, power losses and lost disks | 16 runs of 45 to 100 s, with about 15 million operations that succeeded, most at 15,000 to 30,000 a second |
| Among those | Both values of `trust_disk`, with and without a standby, tenants and steward machines, one processor, overload, a disk of 150 MiB and a `copy_size` of 16 MiB |
| The race detector on real processes | Three of those runs, with no report |
| A standby and a backup on 0.9.0 | One of them. It did not roll back, or finish the upgrade. |
| The backups' and the standby's frames against the leader's, byte for byte, after each fault | 44 comparisons |
| Odd and mutated requests, in protobuf and JSON, beside the build from before these changes | 61,000, and no answer differed. Beside 0.9.0, the same program found other wordings of errors. |
| [The earlier checker of overbooking](trying-a-record-under-load.md) | Two runs, with 7 million operations and 45 faults |

Events were missing in three runs, and each gap was reported to its reader. Two runs had too little room for them, by design.
The third lacked one whole volume of a flood, whose abridgement was there. That build still confused the two, which [another tester had just found](trying-a-record-under-load.md). It did not recur in seven runs with that fix that ended in the same way, but I did not prove the cause.

| Peak memory in overload, MiB | Before | After |
| --- | --- | --- |
| 250 streams of full batches, with a stall of the disk | 520; 532 | 536; 529 |
| 1,000 unary callers of full batches | 323 | 319 |
| An edge with 128 MiB, without tenants (anonymous pages) | 92; 91 | **103; 99** |
| The same with tenants and a standby | 90 | 90 |

## The checkers were checked

A build that did not keep a request's owner failed within 20 ms. **A build that gave the log's blocks back too early passed,** although its backups held damaged frames: the next compaction hid them before the disks were erased.
That is why the copies are also compared after each fault, which caught that build at once. A test that looks at a copy only at its end is blind to this.

That comparison then blamed a few frames at a deposed leader, just before the base of its refill. It did so on the build from before these changes too. They are its last frames, which the new leader never had, so it now passes over them.

## Wrong guesses

- A checkpoint commits unpaid debts again from memory that `add` writes over. But that commit does not go through `add`.
- `Desk.Expect` knows requests by their addresses, which now recur. But each step sets it afresh.
- An atomic batch's results lie in a room that goes back to its pool. But each decision forgets them first.
- An entrusted volume might share its draft's buffer. It is a copy.

## Second reading of the tests

No checker or guarantee was weakened.

| Change | Verdict |
| --- | --- |
| Fakes of the network and the disk keep a copy of what is lent | As strict. They follow the new contract. |
| The simulator spoils lent messages, ids and owners, checks unsaved frames, and has tiny blocks among its tiny limits | Stricter. It copies a message as it is sent, so it cannot show a host that holds one too long. |
| Tests of the API and of the decoders call new signatures, and one planted bug has a new anchor | As strict. |
| The test of reused messages names another constant | As strict, since both are 64. Batches of over 128 are now reused too, and only this trial's load checked that. |
| The test of short pieces now asks about a standby, and not about a nearby node | As strict for the rule that replaced the old one. |

## Not tried

The gate and Rx under this load, TLS, an HTTP/2 client with tiny windows or tables, bad blocks, and a real cgroup's limit on memory.
