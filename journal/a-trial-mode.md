# A trial mode

**The problem.** A model tester who played a new operator would not turn admission control on for a whole network in one step, since a wrong capacity or path refuses paying customers. They need to see what would be refused first.

## What the edge does

| Option | Why not, or why |
| --- | --- |
| Admit past the capacity. | It breaks the first promise in the books, every checker needs an excuse, and the switch back begins on an overbooked ledger. |
| Book a token 1 kbps, so that any Rx gateway can find the call. | The books are then not what enforcement would make of them, and a full link has no 1 kbps either. |
| **Decide as ever, and mark the rejection.** | Chosen. No decision reads the setting, so the trial shows exactly what enforcement would do. |

The plan has one field, with three lists of names. A flag on each node and each class would have touched more code, and a link's own limits are copies of classes, which would have carried the flag along.

Chaos draws the setting from a generator of its own, in three seeds of seven, and again with each change of the plan. So a seed must tell the same story with and without it, and a test compares a digest of every answer and its time. The world's own digest was tried first, and differs, although every count is the same. The checker holds the flag of every rejection against the plan.

**A wrong guess:** that every rejection passes through one function of the desk. An edge that has yet to take up its log has no desk, and rejects a Reserve elsewhere. A trial would have refused customers during every slow start. The tests on real processes had passed; a search for every place that makes a rejection found it.

## Only rejections are advice

Passing a viewer whose edge is dead was considered, since the gateway's directory knows of the trial. It was left out. The gateway cannot tell whether the token is good then, and an operator should meet that failure during the trial, and not after it.

## An advice is a lease

A session without a booking has no expiry, so nothing would end it if its edge fell silent and enforcement began. Each advisory rejection therefore counts for one ttl, as an admit does.
The ask is one more step of the renewer, so it shares batches. A goroutine and a call for each session was simpler, but a model that is badly wrong leaves most sessions unbooked. With 30,000 unbooked sessions in one client, none was lost in 70 s, and all had ended 9.9 s after enforcement was applied.

- A refused change returns success, since callers take an error to mean that they must not send. The owner then has no channel for a later refusal, so enforcement ends the whole session.
- An expired id is dead for a minute or two, and answers with an error and not a rejection. The session allows for that only after its own lapse or change. Otherwise a Release by somebody else would never end it.
- An ask that hears that quota is on its way is repeated within a quarter of a second. At first it waited its usual third of a ttl, and a test took 26 s instead of 14.
- An unbooked session has no revision to release by. It names one that nobody has, which bars the id and spares another holder, unless an ask of its own is unanswered.

## The gate

It keeps no state, so it only turns the answer round. One thing had to be added. A viewer whose raise is refused would fall back, and so renew its old rate. On trial it stays at the high rate, every request ends at the refused change, and the old booking would lapse. So the gate renews that too.

## Rx

Rx keeps a call wholly in its reservations, so that any gateway can serve it. An unbooked call has none, and lives as a **pass** in one gateway's table and notebook. Three things follow for the other gateway, which goes by the trial flags in the directory.

- It sees the booking expire, and would abort the call. On trial, it leaves that to the gateway that served the call last.
- It gets an update of a session that no edge has. If the subscriber's edge is on trial, it opens the call.
- It gets the termination, and the first gateway goes on asking. So a call that is booked late is [asked about](asking-the-rx-peer.md). That was not enough, as the next section tells.

A pass that runs out aborts nothing, since the other gateway may have renewed the call unseen.

## What a model tester found

**A call that ends at the other gateway.** The question to the peer goes only on the connection that brought the call. But a peer turns to the other gateway just because it has lost that connection, and Kamailio never answers anyway. So the ended call usually stayed booked.

| Option | Why not, or why |
| --- | --- |
| The other gateway bars the id at every edge on trial, since a termination names no subscriber. | Each such call costs 400 syncs, and a bar lasts only a minute. |
| The first gateway drops a pass whose id was free and has since ended, and asks on the peer's next connection. | It was built. It took two flags, and still needed a peer that answers. |
| **The other gateway remembers the termination for a lifetime, and releases the booking when its event comes.** | Chosen. A test of the second option failed because the call was *not* booked: the other gateway did this already, but only for a minute. Graves now hold it longer. |

A grave acts on an admit only on trial, and not on the gateway's own, since a peer may break the rule that a Session-Id is never used again.

**An expired id stays dead for a minute or two**, and its call or session learns of enforcement only then. That stays. These were weighed, and none was built.

- The edge could let a Reserve that names the expired revision pass its tombstone. But a tombstone does not say whether its id was released or expired, so a late copy could undo a Release.
- A stand-in id, such as the gate uses, hides the call from the other gateway and from an operator's Release.
- The directory could end such a call as soon as the trial is over. That cuts off calls that would fit, to spare at most two minutes on a link that was unprotected until then.

**Tenants' limits** are advice too, and a tenant chooses its class. Only the manual's "whatever its reason" said so, and now the warning does.
