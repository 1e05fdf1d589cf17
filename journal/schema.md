# A schema that can grow

**Problem.** Three releases in a row needed every node stopped at once. The hot messages were CBOR arrays, which can take no new field. The rest were maps, whose
unknown fields were dropped in silence, so replicas of two releases could apply one entry differently. The stewards' CPU also counts, and the core must keep its own types for rates, times and ids.

## Options

`experiments/schemas` has them all, on copies of the real types with made-up values. The figures are CPU microseconds to encode and then decode one message, the collector included:
the median of five rounds on one core of a shared Xeon. Allocations are in brackets.

| Message | CBOR arrays (before) | CBOR, integer keys | vtprotobuf and conversion | **Protobuf from tags** |
| --- | --: | --: | --: | --: |
| Report, 2 lines | 6.1 (4) | 7.6 (4) | 3.2 (39) | 3.2 (2) |
| Report, 40 lines | 76 (4) | 95 (4) | 48 (576) | 53 (2) |
| Statement, 2 lines | 4.1 (4) | 4.0 (4) | 2.5 (23) | 2.6 (2) |
| Raft, 1 entry | 2.8 (5) | 2.7 (5) | 1.1 (13) | 1.1 (3) |
| Ship, 4 frames | 3.4 (8) | 4.1 (8) | 2.7 (40) | 2.3 (6) |
| 8 ledger operations | 5.7 (12) | 7.5 (12) | 5.2 (65) | 3.9 (10) |
| Plan of 10,000 edges, in ms | 194 (850,000) | 201 (850,000) | 172 (1,700,000) | 187 (570,000) |
| Bytes of a short Report, a Statement, the operations | 197, 170, 242 | 231, 175, 291 | 206, 149, 272 | 206, 149, 272 |
| MB of the plan | 8.7 | 8.9 | 7.9 | 7.9 |
| Lines to keep, for these 32 of about 180 structs | none | none | 296 of .proto, 441 of conversion, 13,500 generated | about 500, for any number |

A second run, with all 32 cores busy, took 1.3 to 2.2 times as long. It put the two protobufs level on the long Report (90 and 89), and vtprotobuf further ahead on the plan (242 and 282 ms).
The plan was really stored by field name, so the first column flatters it.

- **CBOR with integer keys** needs no new code, but is up to a third slower than the arrays, and no tool guards it.
- **Generated messages** were the first guess. Their decoder is quick, but they cannot hold the core's types or a struct by value. So each field is named four times,
  a conversion that forgets one compiles, and each nested struct is allocated twice.
- **segmentio/encoding** reads tags at run time as wanted, but panics on a `uint8`.
- **Protobuf from tags** (chosen) is package `codec`: reflection on top of the protobuf module's `protowire`, with no `unsafe`. I expected it to take twice as long as generated code.
  It is level, because it allocates each list once and converts nothing. The price is code of our own, which a test holds to the reference implementation's bytes.

The edge's hot log records stay hand-packed. Not measured: what this gains a whole steward.

## The guards

- `codec.Unmarshal` fails on an unknown field, so a replica stops rather than apply part of an entry.
- `verify/schema` writes a .proto from the structs, and `buf breaking` compares it with the last release's. That also refuses a rename, since two fields of one type that swap numbers look like nothing else.
- A field that the release lacks must have a tag such as `since:"6"`. `wire.Needs` reads those tags, so the simulator can fail a node that sends one too early.
  Nothing like that sees new values of an old field, or stored records. Only the roll-back on real processes does.
- `scripts/freeze-formats.sh` records a release's schema and commit.

## One number

The handshake and the plan share one number, the feature version, which rises at most once a release. It begins at 5 because the peer protocol had reached 4.
With two numbers, somebody would have to decide for each change which of them it raises. A node offers its own and the one before. What it may send depends only on the plan,
and not on the connection, since a message may be passed on or logged.

`finish-upgrade` used to succeed at whatever version the oldest node allowed. A script could not tell that from a finished upgrade, so it now fails.

## Commands

A command sends a change, with the digests of the plan that it read and of the one that it made. If it missed a field, the first digest is not the cluster's, and nothing happens.

I weighed merging the change field by field, so that an older command could go on working after `finish-upgrade`. But the worst that older commands did was not to drop fields.
It was to leave derived ones stale: one moved an edge's backups without noting the former ones. No merge mends that. So both releases' commands work until `finish-upgrade`, and then only the newer one reads or changes the plan.
