# Three clients with one set of rules

## The problem

[`Ensure`](ensure.md) left a box five rules to follow by hand, and our only example of them was a script of 136 lines that nothing could import. Several of its bugs have stories in bugs/, which says how easy the rules are to get wrong.
It knew nothing of a standby, of advice or of a blackout.

## What a session looks like

| Option | Why not |
| --- | --- |
| `tune` blocks and returns the reservation, and a `lost` event ends the session, as in Go's `Session` | Three quick changes need an error for "superseded". A rejected change has to say both that it failed and that the old channel is back. A raised or lowered option needs a third channel. The caller then starts and stops its stream in four places. |
| Expose the reservation, and let the caller poll | A loss is reported only as fast as the caller asks. |
| **`tune` returns at once, and one function is told what may flow** | The stream starts and stops in one place. The function runs before the next call, so the old stream has stopped before the edge can give its room away. |

One loop does everything, and waits for an answer, a new wish or the end of its time, in slices of 100 ms. So no timer can race with an answer, and a hung call cannot delay the report of a loss.
A call in flight is abandoned for a new wish, which the sequence makes safe.

A change stops the stream even if it is then rejected, and the old channel is stated again as a new wish. Going on with `standing` would save one round trip, but its renewals would have to repeat the rejected wish, and each would be a rejection.

After a loss the session asks nothing until it is tuned. Asking on would bring the picture back by itself, but would also take the id back from a second box or an operator.

## Following the leader

The Go client keeps a `GetLead` open to both halves, and moves within moments. The other two only try the other address: at once after `NOT_LEADER` or a refused connection, and with the next call after a time-out.
Two held connections for each of 15,000 boxes would be several times an edge's limit. The price is that a frozen leader costs a channel change up to 2 s more. A renewal has a minute to spare.

## Dependencies

Both use only the standard library. Node's `fetch` cannot be given a CA without a package, so the client uses `node:http`. Python's `urllib` keeps no connection open, so it uses `http.client`.
The types are written by hand. Generated ones would make every field optional, since proto3 has no other kind. Nothing checks them against the schema but the scenarios.

Node has no unslewed clock. `os.uptime()` counts a suspension on Linux, and the session gives up a tenth of its time for the slew.

## Why Go has two sessions

`Session` and Rx stay on revisions, for [the reasons that they had](ensure.md#what-was-not-moved). They must work at feature version 7, which has no `Ensure`, and they promise that an ended id never comes back.
Moving them would add a second path and delete none. `SoftSession` is about 370 lines beside them.

## Checking them

verify/doors/clients builds a wheel and an npm archive, installs each outside the checkout, and drives a box in each language through the same scenarios on a cluster of its own.
Each scenario expects the exact statuses. Afterwards a judge holds every stretch that a box said it played against the edge's events.

- The judge's first version allowed 5 ms for the clocks, and took a later change within that for an earlier one. Channels change in under 2 ms.
- A scripted edge left an empty `link` out of a rejection, as protobuf's JSON may. Python's thread died of the `KeyError`, with the stream playing and nobody left to stop it. Whatever goes wrong in the loop is now reported as a loss.
- We planted about ten bugs in each client, such as a late end, no way back to the old channel, and a first wish that wins. Every test failed for one of them, except for the pause of an edge, the frozen box and the redirect, at which none was aimed.
- The example's own tests, which the stories in bugs/ name, have become scripted_test.go there, and most now run for all three clients.

## What a model tester found

Each of these was in all three clients, but for the last two, and has a test that failed first.

| What happened | Why the tests had missed it | Now |
| --- | --- | --- |
| After a real blackout, a box whose clock was behind got `OVERDUE` until its old reservation ran out. Its `Release` was below the edge's sequence, and changed nothing. | The scripted edge answered `outdated` first. A real one cannot show an overdue reservation as `standing`, so it gives the error in place of that answer. | A second `OVERDUE` after a `Release` raises the sequence by 2⁴². |
| A change from live TV to a film of another class gave `ID_IN_USE`. The old channel did not come back, and was never released. | No scenario had classes. | The session releases first. A box that has restarted does not know its old class, so it has the edge show the reservation, by asking with the sequence 1. `Get` would not tell whether `Reserve` made it. |
| A restarted box went on from one above the edge's sequence. A late `Release` or wish from before the restart then ended what it played, unnoticed until the next renewal. | No call was ever late. | It goes on from 2³² above. |
| A renewal was rejected with no `standing`, so the id was not live, and the session played on to its old expiry. That takes a `Release` by somebody else over a minute before, and so a ttl above three minutes. | The same answer from an edge that has lost its disk must not stop the stream, and `earlierMayBeLive` was not read. | It stops at once without that field. |
| A proxy's JSON such as `{"code":503}` passed for a final error of the edge's, in Python and TypeScript. | The only proxy redirected. | Only Connect's codes count. |
| Quick changes leave up to eight idle connections in those two. If a router forgot them, as while the box slept, each cost a time-out of 2 s, and the next wish failed. | No connection ever died silently. | A time-out closes the idle ones. Go has one connection, which its pings replace within 20 s, so a wish may fail there meanwhile. |

For the first, the edge could have answered `outdated` with no `standing`. But that says that the id has ended, which is just what the edge does not know. The sequence in the error's metadata would be cleaner, and would touch every writer of errors.
The leap costs a box with no clock one more try for each blackout, until the edge forgets its id.

A storm of quick wishes, through a proxy that loses, delays and repeats calls, found nothing more. Nor did odd ids and Unicode. On a busy machine, 3,000 idle sessions took 0.56 of a core in Node.js, and 2,000 took 0.89 in Python, nearly all for looking at the clock.

## What it costs

[The figures](figures-before-0.9.0.md#the-clients) have the times. A change of channel takes 0.6 to 3.2 ms at the median, sync included, and the number of other reservations does not show.
Python spends 1.2 to 1.9 ms of CPU on a change, against 0.4 to 0.9 on a plain call. It starts a thread for each call of a session, since a socket's time-out does not bound a call, and prints two statuses.
A box makes a call every half minute, so we left that.
