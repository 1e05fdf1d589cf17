# Kamailio asks through a shadow call

## The problem

Model testers ran the Kamailio example with the SDP of real phones, and six things went wrong.

| What happened | Why |
| --- | --- |
| Unequal rates were booked in the wrong directions. Three calls that each received 6 Mbps stood on a downlink of 10. | `b=AS` is what its writer wants to receive (RFC 3264, 5.1). `ims_qos` takes the request's for the uplink. Our tests had copied that, so they asserted the fault. |
| A phone behind NAT was booked at the edge of its private address. | `ims_qos` reads the subscriber from the offer's `c=`. |
| An offer with `c=` only in its streams was hung up. | `ims_qos` hands `getaddrinfo` a string that has no end there. |
| After a restart, an upgrade to 50 Mbps went through unbooked. | Without a dialog, `ims_qos` cannot ask and `ims_dialog` cannot hang up. |
| A refresh while the edge was down hung the call up. | The gateway said 5012, and the example took any failure for a refusal. |
| No call lasted over two hours. | `rx_auth_expiry` was left at its default, and two of the example's tables forgot a call by then. |

Reading the source of Kamailio 5.6.3 showed four more. The new tests show the first and the last on the old example, and the other two were only read.

- An `UPDATE` without SDP, which is the refresh that RFC 4028 recommends, renewed nothing.
- After a 407, the session's id could be stored in the failed dialog, which is found first, so that the next offer opened a second session.
- `ims_dialog` numbers its `BYE` from the first INVITE. A phone that has seen later requests must refuse that.
- Audio with no stated rate counted as 64 kbps. G.711 takes 80 with its headers.

Earlier releases had fixed many bugs of this example, most by editing the real message just before `ims_qos` read it and undoing that afterwards.
All have one cause: `ims_qos` reads real calls, and is bound to their dialogs and transactions.

## Options

| Option | Verdict |
| --- | --- |
| One more mark for each bug | It could swap the directions and replace the address. It could not ask about an answer in an `ACK`, a cancelled transaction or a forgotten dialog. |
| Write the requests ourselves, with `ims_diameter_server` | This was the first choice, since the Session-Id could then come from the Call-ID and outlast a restart. By its source, 5.6.3 always adds a Session-Id of its own, gives no answer to the route of an asynchronous request, and leaks each synchronous answer. It was not run. |
| Keep the dialogs in a database | The Rx sessions would still be lost, and the example would need a database. |
| Ask by a request that the proxy sends to itself, within the real dialog | By the source, `ims_qos` would take whichever dialog the last reply had left in the context, or a failed one with the same Call-ID. It was not run. |
| **A shadow call with its own Call-ID** | Chosen. |

## How it works

The proxy weighs the real SDP itself. To book, it calls itself: the shadow's offer states the uplink's rate and the subscriber's address, and its answer the downlink's rate.
`ims_qos` sees only that, and so sends a plain request with one component. The real reply waits in a table, unchanged, and is sent to the proxy again after the verdict.
When `ims_dialog` hangs a shadow up, the proxy sends the real phones their `BYE`s from what it has seen of their requests. It can learn that from any request, so it needs no dialog.

| Change | Gain | Cost |
| --- | --- | --- |
| The shadow call | Directions, addresses, late answers, a crossed `CANCEL`, bare refreshes, dropped streams and restarts need no case of their own. The gateway loses its code for reversed, mirrored and total rates. | Four or five datagrams on loopback for each question. The example grows from 430 lines to about 770. |
| The subscriber is the INVITE's source, and the gateway tries the phone's own address second | It is right behind NAT, and still right behind a border controller. | One private attribute. |
| The gateway grants a covered request while the edge is away | The session stays open in Kamailio, so its `BYE` still releases it and an abort still ends it. | One private attribute, and each direction's rate in the gateway's table. |
| The gateway aborts a call whose raise it has refused | The old rate is free at once. It used to stay for up to two hours, just when the link was full. | One private attribute. |

## Wrong guesses

- **The proxy can ignore a failure if the call needs no more.** It cannot tell 5012 from 5002, after which the call has no booking. And after any refusal Kamailio neither terminates the session nor obeys an abort. So the gateway has to say 2001.
- **The gateway can tell from its own table that a request is covered.** Another gateway may have lowered the call unseen. Only the peer knows what it was last granted, so it says so. The table only bounds that claim.
- **The source address always names the subscriber.** An older script sends from outside every prefix with the subscriber in `c=`, as a border controller would.
- **An `ACK` with an answer should wait like a reply.** The caller's next INVITE overtook it in the first run. It now goes on, and a refusal hangs up afterwards.
- **`$(hfl(Via)[-1])` is the last Via.** In 5.6.3 it counts one too many, and gives nothing.

## After a restart

At first a forgotten call was simply booked anew. A call of 6 Mbps on a link of 10 would then be refused for its own old reservations, a `BYE` released nothing, and an `UPDATE` without SDP had no rates to ask for.
Now each session has a component with no rate, whose number is a hash of the Call-ID. A restarted proxy says that it resumes a call. The gateway lists the subscriber's reservations, and releases the old session in the batch that opens the new one, with the old rates if none are given.
That costs 12 bytes of each group, and one listing for each resumed call. The subscriber's address and the emergency mark come back in the `Route` of every request.

A phone behind another proxy could have written these attributes, and so have put two calls on one booking. They now count only beside the example's private `Subscription-Id`.

## What it costs Kamailio

3,000 calls, each with an INVITE, an UPDATE and a BYE, ran at about 110 a second on a busy machine. Shared memory peaked at 72 MB, and came back to the byte after each half, with the example's tables set to expire after 10 s.
A first run with the default of 64 MB ran out after 634 calls, since `tm` keeps every transaction for 5 s and a shadow doubles their number.

## What a model tester found

It ran some 60 cases on Kamailio 5.6.3 with scripted phones, and compared what the edge had booked with what the SDP allowed.

| What happened | What was done |
| --- | --- |
| A refresh that left out its `b=` lines, or a hold with `b=AS:0`, took a call of 6,064 kbps down to 208. On a full link the same guess was too high for a call of 38 kbps, which was hung up. | A phone's last stated rate for a stream stays until it states another. The cost is that a phone cannot lift its limit by leaving it out. |
| A T.38 fax, which states no `b=`, was booked at 1 kbps. | It counts as audio. |
| `b=AS : 6000` was not read, and a `b=` line in a later part of the body replaced the last stream's rate. | Spaces are ignored, and a boundary ends the stream. |
| **A burst of 400 calls left 84 of them booked after their BYEs, and took 12 s.** The example of 0.8.0 left none, and took 0.8 s. The socket overflowed, and nothing repeated the shadows' datagrams. | A timer repeats each shadow request until its verdict. With that alone, none was left, and it took 1.2 s. With a larger socket too, 0.5 s. |
| With 64 MB, Kamailio crashed at 200 calls a second, where 0.8.0's example crashed at 400. | New calls get 503 while under 20 MB is free. Neither rate crashes it now, but 1,500 calls within a second still use all of it. |
| After a restart, the callee's requests went to the private address of a caller behind NAT, so its session timer ended the call. | The router's address and port come back in the `Route` too. |
| The changelog had the routes copied before any gateway was upgraded. Every call through a border controller was then hung up, since an old gateway ignores the second address. The other order books 192 kbps for a `b=TIAS` of 3 Mbps. | One gateway is upgraded first, and the new routes prefer it. |

It also found that a gateway which restarted while the edge was away granted a refresh for too long, by the time for which it had been down. The gateway's table has the latest time at which a call can end, and a grant needs the earliest.
Now only an expiry that the edge has shown since the gateway's start counts. The wall clock could have bridged the restart and saved such calls, but one that was set back would again state time that is not booked.

These are calls of an INVITE and a BYE from sipp, on four cores of a busy machine.

| | 0.8.0's example | The shadow call |
| --- | --- | --- |
| CPU for a call, at 400 a second | 0.8 ms | 1.2 to 1.4 ms |
| Peak shared memory at 100 a second | 29 MB | 44 MB |
| The same at 400 a second | 86 MB | 147 MB |
| Of 6,000 calls at 800 a second, those that failed | 0 and 23, in two runs | 1,979 at first, and 81 now |

The first try at repeats had two faults under overload. A repeat could outlast its transaction, and so could have opened a second Rx session. And the timer's loop ran into `max_while_loops`.

It could not break the directions, LF-only SDP, 30 streams, phones on TCP or IPv6 or behind NAT, or any kind of refresh of an emergency call while the edge or the gateways were dead or frozen. Each such call was hung up when its booked lifetime ended.
A phone cannot reach the shadow call, and its own `Booking` and `Verdict` headers do nothing. But a made-up `Route` has a call booked as any subscriber's. Signing the route would need a secret that outlasts a restart, and the example already believes a phone's rates and its `BYE`, so the manual only says so.

The example of 0.8.0 was no safer in this, since it took the subscriber from the address in the phone's own SDP.

A second model tester tried those fixes. An earlier session rate stayed even when the phone added a stream, so a video call of 2,064 kbps was booked at its audio's 84. It now stays only for the streams that it was stated for.
And the check of free memory came too late far below a thousand calls a second, since Kamailio measures that only once a second. The example now counts 160 KB for each call since the last measurement.
These runs had 64 MB, calls of 3 s for 18 s, and 120 emergency calls among them.

| Calls a second | Emergency calls that failed, before and after | Log lines about failed allocations, before and after |
| --- | --- | --- |
| 100 | 0 and 0 | 0 and 0 |
| 300 | 10 and 0 | 2,736 and 0 |
| 500 | 5 and 0 | 7,548 and 0 |
| 1,000 | Not run, and 0 | Not run, and 246 |

With 512 MB and 1,000 calls a second, memory lasts and the processor does not. The socket then loses emergency calls like any others: 48 of 120 failed, from phones that repeated nothing.

Two things were left as they are. An audio call whose session states `b=CT:99980` is weighed at that, as in 0.8.0, which is the safe side. And no callee is booked, since the example routes no incoming calls.

## What is left

A restarted proxy knows nothing of a call until that sends a request, so it cannot hang up one that stays silent. It would need a database for that.
Nor does it know that two forks had answered, so it takes the `BYE` to one for the end of the call. That looks just like any other first `BYE`, and ignoring those would leave every call from before the restart booked for its lifetime.

**Tests.** `verify/doors/rx/phones_test.go`, and `internal/serve/rx/kamailio_test.go`. Of 51 new cases that were run on 0.8.0 with its example, 36 failed. Signalling over IPv6 was tried once with a script, and has no test.
