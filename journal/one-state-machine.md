# One state machine a process, and a log that compacts itself

## The problem

A process does three jobs: it admits, it runs Raft replicas, and it keeps other edges' logs. Admits must not wait for
the other two, a snapshot of 1.5 million reservations must not hold up an answer, and the simulator has to run the
same code.

## Threads

The first sketch had a goroutine for the edge and one for each replica. It was dropped on paper, not measured: the
target machines have one core, so a second goroutine only adds hand-offs at 50-100 µs a wake-up, and the simulator would
no longer interleave things the way the daemon does. So `node.Node` is one single-threaded machine, and only the syncs
run beside it. The price is that every step inside it must be short, which shaped the book (chunks, resumable scans),
expiry (256 at a time) and the dealer.

It paid off at once: the first run of the node in the simulator, and the first on real processes, both passed the
stadium scenario without a change.

## Snapshots

Options considered:

| Option | Why not, or why |
| --- | --- |
| Stop and write a snapshot file | About 75 MB at 1.5 million. Rules itself out. |
| Copy-on-write table, written by another goroutine | A second format, a second recovery path, and a third way to seed a backup. |
| Restate the table into the log, a slice per frame (chosen) | Records are upserts, so a fuzzy copy is right as long as it is replayed in order. |

With the third, one mechanism is the snapshot, the compaction, the way a new backup is filled, and the way restored
records are made durable. Raft logs and the plan use the same two flags (`Base`, `Trim`), so the file layer knows one thing.

Two traps found while writing it:

- A base may begin only at the start of a frame. Records ahead of it in the same frame would refer to route notes
  that the trim then drops, and after a lost disk would be replayed under the wrong life.
- After restoring from a backup, the lineage may claim the backup's records only in the sweep's *last* frame. Claimed in
  the first, a crash in mid-sweep leaves a disk that says it has everything, and the backup is then overwritten.

## What is not logged

The starting design logs expiries through a watermark, and implies that the edge logs its totals. It need not. Every run
checks in before admitting, the check-in shuts out the previous run, and its answer carries `granted` and `returned`.
A return that never arrived simply did not happen. So a refill costs the edge no sync at all, and a return waits only
for the releases behind it.

## Encoding

Peer messages and ledger entries are CBOR straight from the Go structs, which keeps the unit types and needs no
generated code. Only the reservation records are packed by hand. Protobuf was not measured against it.
