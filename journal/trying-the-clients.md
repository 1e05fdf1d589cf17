# Trying the clients' fixes

A model tester attacked the fixes of the Go, Python and TypeScript clients: [what a session may release](what-is-a-sessions-own.md), and the bugs listed with it. The finds came from reading the change, and each was then shown on real processes.

## What was found

| Find | Caused by the fixes | Outcome |
| --- | --- | --- |
| Sessions died with an edge that their subscriber had left. | Yes | [Fixed](bugs/sessions-clung-to-a-dead-edge.md) |
| A session released what it played when a gateway came into its path, or left it. | Yes | [Fixed](bugs/sessions-clung-to-a-dead-edge.md) |
| A Go client turned to the standby for good when its subscriber moved. | Yes | [Fixed](bugs/a-go-client-stayed-with-the-standby.md) |
| A Go client at the standby never heard that its token or subscriber was wrong. | Yes | [Fixed](bugs/a-go-client-stayed-with-the-standby.md) for a client with both addresses. The rest is a known issue. |
| A credential from a named pipe hung Python and TypeScript. | Yes | [Fixed](bugs/two-hangs-at-a-clients-start.md) |
| A fork during Python's first call hung the child. | No | [Fixed](bugs/two-hangs-at-a-clients-start.md) |

## What held

- The 18 scripts that had shown the bugs all held, on the code before these further fixes.
- The three new clients at a pair of 0.9.0, and those of 0.9.0 at a new pair, with the addresses in either order. Each changed its class, played through a kill of the leader, and left nothing booked.
- The new Python client, through a gateway and at nodes of 0.9.0, followed a moved subscriber and released nothing of another's.

Nearly all of this ran on trusted disks. No cluster of mixed nodes was tried, and no `finish-upgrade`. A fork from inside `on_change` was only read.

## What a Python call costs

One thread called `Get` on loopback without TLS, with each client in turn, in three rounds of 1,500 calls. The machine was very busy. These are the ranges of the rounds, in microseconds.

| Client | Median | p99 | The caller's CPU |
| --- | --- | --- | --- |
| 0.9.0 | 369 to 419 | 2,096 to 2,523 | 264 to 278 |
| New | 406 to 462 | 1,922 to 2,713 | 299 to 315 |
| 0.9.0, from a credential file | 369 to 408 | 2,039 to 2,602 | 260 to 275 |
| New, from a credential file | 425 to 475 | 2,263 to 2,663 | 309 to 333 |

So a call takes about 40 µs more, which is a tenth, and about 20 µs more again for the look at the file.

## The second reading

`TestASessionStopsAtOnceWhenItsIDHasOtherTerms` had come to allow one last `Release` in two of its eight cases. The old test was wrong to forbid that, since the manual says that a session releases what it has renewed and cannot use. But the new one passed with or without the call. It now requires it. The change to `TestTLSAndTokens` only adds checks.

## Bugs and limits

- **A session can release another box's reservation** in two ways, which have one cause: a `Release` cannot say whose it means. That is a bug. Comparing the id's sequence with those that the session has sent would close nearly all of the first way, but not the second.
- **A Go client keeps its CA.** That is a bug, since the other two clients show a fix.
- **A client whose first address is dead believes its second.** That is a limit. All that the client can hear is the same as after a takeover.

## Leads

These were read, and not run.

- Python and TypeScript keep the edge that they have learnt until they restart. Go takes another once no address is left of its own.
- A session that is released with two unanswered wishes looks only for the second, so the first can stay booked for a ttl.
- Python and TypeScript learn their edge only from a leader, although a standby at the first address could name it.
