# Trying the doors at their limits

A model tester read the last fixes of the clients and of the Kamailio example, and then put the gateway, the gate, Rx and the export under load and faults. That took 55 minutes, on seven cores that others used too.

## Finds

All were shown on real processes with a control, and all are fixed.

| Find | Came from | In 0.9.0 |
| --- | --- | --- |
| [A session renewed at another edge's address](bugs/a-session-renewed-at-a-strangers-address.md) | Reading | Not run |
| [A hung gateway hid a session's new edge](bugs/a-hung-gateway-hid-a-sessions-new-edge.md) | Reading | No |
| [A trial ended a moved subscriber's session](bugs/a-trial-ended-a-moved-session.md) | Reading | No |
| [A stray request that failed late kept a call booked](bugs/a-stray-request-that-failed-late.md) | Reading | No |
| [A stopping gateway stopped listening](bugs/a-stopping-gateway-stopped-listening.md) | Load | No |
| [A takeover ended an Rx search](bugs/a-takeover-ended-an-rx-search.md) | Load | Not run |
| [A new token hid a takeover](bugs/a-new-token-hid-a-takeover.md) | Load | Not run |
| [The gate booked a viewer twice](bugs/the-gate-took-no-answer-for-an-ended-id.md) | Load | Yes |

The three Rx finds broke none of the checker's rules. They showed only in a table of each refusal's text beside the last fault, so print that table.

## What held

- **Rx, the gate and Python sessions over TLS, with two exports.** Eight runs of 70 to 110 s made about 50,000 calls. The faults were stops, kills, pauses, cuts and power losses of a pair, a lost disk, restarts of gateways and exports, new tokens, and the steps of a new CA with a takeover after each. No granted call was booked too low, and no ended one stayed booked. Eight calls were aborted after a request of theirs had got 5012.
- **The exports of those runs.** The webhook failed one request in twenty. The NATS stream had three replicas, which were killed, paused, wiped one at a time, and put back by three seconds all at once. No admit or end was missing or out of order. Renewals were not compared.
- **`export --once`** ran 363 times through takeovers, with a webhook that hung or redirected. Each run had all that was confirmed before it began.
- **The gate with a ttl of 1 or 2 s** answered about 100,000 requests through hand-overs, takeovers, blackouts and a full link. Each 204 was checked against the edge's events, and none was for a viewer that had not been booked during its request. Clean hand-overs refused nobody.
- **A flooded gate.** 6,000 connections asked about an edge that froze and died. Another edge's viewers all passed, the slowest after 3.1 s, and the gateway took 517 MiB.
- **A burst of 40,000 Rx admits,** then their updates and half of their terminations, each with a takeover. Up to 43% got 3004, and the books matched every answer.

## Leads

- **Hundreds of TypeScript sessions in one process can be lost together.** Four processes had 500 each, with a TLS connection for each. In two runs of three, 544 and 1,158 stopped after faults of 5 to 8 s. The cores were overloaded in both, and in the second a process had waited longer for a core than it had run. The Python and Go sessions beside them all held, so the servers kept up. With 100 in each process, none stopped. I did not find out whether the cost of reconnecting feeds the time-outs.
- **The gate does not look at how long an answer took.** One run on starved cores gave eleven answers of 204 after the reservation had expired, with a ttl of 1 s. A stall of the standby did not repeat that, since the edge then answers `unavailable`. A slow disk might.
- **A takeover can make a gateway abort calls that have ended,** with the cause `lost`. That harms only the metric. I guess that a check of a relisted call overtakes the event of its release.
- **A termination that gets 3004 from a crowded edge is still carried out,** by my reading, although the manual says that nothing changed.
- **A session with one address renews at whichever edge has that address,** even if it names its subscriber. This was only read.
