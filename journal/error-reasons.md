# A reason on every error

## The problem

`failed_precondition` meant an id that had ended, a link that had gone, the wrong edge or an unknown subscriber. Our own code told seven errors apart by their words, and the manual told callers to do the same.

## Making it certain

About 180 places make an error, and five files wrote one to the wire.

| Option | What it misses |
| --- | --- |
| A table from messages to reasons, at the way out | It is the same matching of text, in another place. |
| A reason at each place that makes an error | Errors of contexts and libraries, and whatever is written next year. |
| A reason by code, at the way out | All that is worth knowing. |
| **Both of the last two** | What never reaches a handler. |

A `reason.Reason` has no public constructor, and decides the code, so the two cannot disagree. The linter forbids `status.Error` in the servers. The writers are now all in `message/refusal.go`, and give whatever has no reason the general one of its code.
An operator's refusals share `REFUSED` and `CONFLICT`. They are read by people, and forty more constants would be forty more promises.

We guessed that an interceptor would catch Connect's own errors, but it answers a body that cannot be decoded, or an unknown compression, before any runs. `WithReasons` wraps the response instead, and holds back only one that begins with an error.
What fasthttp answers to a request that is not HTTP still has no reason.

Within a batch the reason is a string. A real `ErrorInfo` there would have everyone who generates a client fetch googleapis, for a constant domain.

## What it breaks

gRPC's `errors.Is` compares whole statuses, details included. The commands of 0.8.0 knew three errors that way, and a fourth for its advice. A server cannot tell such a caller from any other, so at first we only put a step in the changelog.
That broke the rolling upgrade's promise that both releases' commands work. A model tester ran the real 0.8.0 command: `list --owner` failed at a new gateway, and at an edge that had just started, `topology` said that no edge answered.
But a server does know whether such a command may still be in use, since `finish-upgrade` ends that. So until then gRPC carries those four with no detail (`message/released.go`). Telling the caller by its user agent would have taken the reason from every program on the same grpc-go.
In the other direction, `reason/older.go` knows the seven messages of 0.8.0, and reads them only where no reason is stated.

gRPC sends the message again inside the details, in base64. Some clients refuse 8 KiB of headers, so a message is now cut at 2,048 bytes, and not 4,096.

Making and writing a gRPC call's error took 0.3 µs, and 4.6 in our first version, which encoded the detail, decoded it and encoded it again: 29 allocations in place of 4.
An edge's own errors now keep their reason as a value, which leaves 6 allocations and about 2 µs on a busy machine.
A call that succeeds or is rejected does none of this work, and an error in a batch only gains the string.

The commands still read the text of grpc-go's own failures to connect, which have nothing else, to give advice.

## OpenAPI

protoc-gen-connect-openapi knows Connect's paths and errors. As it comes, no answer to an `Ensure` or a `Reserve` could match its file. It puts a oneof's fields under `allOf`, beside `additionalProperties: false`, which does not see them.
It also demands one member of each oneof, which an outdated `Ensure` lacks, and calls a duration `format: duration`, which is ISO 8601's. tools/openapi runs it as a library and mends those.
That is a module of its own, because the generator needs a release of a glob library with which nfpm does not build.
