# Rx acts on the edge's record

Model testers showed some twenty ways in which an Rx peer was granted what was not booked, or was hung up on. Most had one root: a gateway decided from its own table and clock, although another gateway may have acted since.
The table is now only a reason to ask. A call ends on the edge's answer or the stewards' word.

## What the reservation must say

The group's name had a random tag and the media. It now begins with a **stamp**:

| Part | It answers |
| --- | --- |
| A tag, new with each change | Is this my unanswered admit, or has somebody granted the call since? |
| The latest End-to-End Identifier | Has this request been overtaken? |
| Digests of up to four requests | Is this a copy? |
| A ttl, if it was shortened | When is the call over? |

The stated number of components left 14 characters, so the tag went from 64 bits to 48, and the last two parts take only what room is left. Two calls share a group only if their identifiers and media match too.
The previous release takes the whole stamp for its tag, so both serve each other's calls.

[The first design](diameter-rx.md) said that these identifiers have no order. RFC 6733 promises none, but suggests counting. So the order is used only to refuse a request that takes something away, and only across connections. A peer that does not count is guarded by the digests alone.
A watchdog before each doubtful update was considered. It shows that a connection lives, and not that its peer still waits for the request.

## Telling a termination from a stranger's release

| Option | Verdict |
| --- | --- |
| Both releases in one step mean a gateway | Free, but a stranger's batch would leave the call unbooked. |
| Mark the group at every termination | Built first. It gave each call an extra event, and each termination on a fenced edge a needless abort. |
| **Mark it only if another gateway granted the call last** | Chosen. That gateway aborts on any release without the mark. The others go by the step. |

## What no edge can tell

A dead edge cannot list its calls, and does not know the terminations that wait for it.

| Option | Verdict |
| --- | --- |
| Read the backups' copies | They lack the tail and the debts, and serve no API. Not built. |
| Hand over to the other gateway | Gateways do not know each other, and a crash hands nothing over. Not built. |
| Save the table at a clean stop | The same, for a crash. |
| **Append each change to a file** | Chosen. It is written every 200 ms, synced only for a debt, and written anew at twice its needed size. |

A gateway that cannot write the file serves all the same, since everything else in it can be listed again.

`go run ./benchmarks/rx -edges 400 takeover`, once each on three cores of a machine with a load average of 30:

| | Before | After |
| --- | --- | --- |
| Listing 100,000 sessions | 0.74 s, 231 MiB | 1.16 s, 260 MiB |
| Processor time for 20,000 terminations of another gateway's calls | 2.5 s | 3.1 s |
| The file after both | | 18 MB |

## What I got wrong

A gateway falls back to the status if a node lacks `GetLosses`, for the time of an upgrade. That hid that the new call was not served at all, until a tenant's token was tried on real nodes.

I first meant to take back a raise that had gone unanswered. But another gateway may grant the same raise without a write, while the edge refuses changes. So such a raise stays until the peer names that component again.

A seeded test of two gateways before a fake edge then failed 12 of 600 seeds. In most, a gateway took the undoing of a refused admit for the session's end, and later released or forgot a call that was granted. The mark now says which of the two it is.
The fake had faults of its own too. One kind is left: if a retry at the second gateway changes a refused admit and goes unanswered too, neither can tell that nobody granted it, so it stays for its lifetime. With that allowed, 4,000 seeds pass.

The tester's load on real nodes made 13,825 calls through 13 pairs of faults, with nothing short or leaked. About a dozen calls that their peer had ended still got an abort, by the gateways' counters. They were [traced later](bugs/rx-what-stays-open.md).
