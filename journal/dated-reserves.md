# Dated Reserves

[A late Reserve could revive an id whose Release was in the tail](bugs/released-id-revives.md). An id that was admitted and released there leaves the survivors with the same bytes as one that was never used. So only the request can show that it is new.

## The rule

For a minute after a lost, damaged, copied or old disk, an edge is *blind*. It rejects a Reserve with no revision, of an unknown or a restored id, unless its `made_at` is later than the loss.
The rejection gives the edge's time. The caller takes off how long its call has run, and asks again at once. No wall clock is trusted, and a call that [left its caller](bugs/a-call-that-never-left-revives-its-id.md) before the loss stays rejected however often it is retried.

A gap ends up to half a second after its break, so the first calls would be rejected too. The edge therefore also takes any date since its own process began.

| Option | Why not |
| --- | --- |
| Spare nobody | Built, and not kept. It refused emergency calls for a minute, and failed 17 of the edge's 251 tests and 40 of 468 stories. |
| Spare a connection that was opened after the break | A proxy or a caller repeats an old request on a new connection. So a gateway dates only the calls that it makes itself. |
| Spare the emergency class | That class's ids would still revive. |
| Name the incarnation | A caller learns it only from a rejection, and could then not tell whether its call is the older. |
| Date by the caller's wall clock | A fast one would pass late copies. |
| Be blind after every break | Built first. Disks are untrusted by default, so every loss of power would cost callers that give no date a minute. |

A break that is only a loss of power leaves a tombstone that says so. That needs no feature version, so it holds during an upgrade, and an edge that lacks it is blind.

Two more breaks leave it:

- **A first start from an issued folder.** No run answers before home has checked it in, so a home that was never refounded, and knows of none, proves that nothing was lost. An edge with no link has no home, but has admitted nothing either.
- **A start that has waited a minute, and breaks only because home was refounded.** A run that the old home alone knew of ended before this start, unless two machines run the edge at once. Without the wait even a closed log proves nothing: `TestAClosedLogMayLackAReleaseOnceItsHomeIsRefounded` revives an id if that is spared.

## Cost

- A caller that gives no date gets no new reservation for that minute. That includes programs built with the Go client of 0.7.0. Renewals and regains go on.
- A Go client, a stream or an Rx gateway pays one more round trip for its first calls, and the gate for each new viewer. Those [count as rejections](bugs/a-request-for-a-date-raised-an-alert.md) only if no date follows. Nothing was timed.
- The API has two more fields. No stored format changed.

## What it did to the checks

Seven cases on real processes came to prove nothing, since each sends an undated Reserve after a break. Each was run once more from a copy that gives the date when asked.

| Case | With dates |
| --- | --- |
| `removed-video-stays-booked`, `unapplied-update-later-drops-the-video` | Both hold. It was their own probe that was rejected, and no Rx request. |
| `released-reservation-returns-after-a-break` | It holds: 40 of 40 are refused. |
| `folder-keeps-undone-plan`, `issued-disk-imposes-undone-plan`, `old-max-ttl-outlives` | All hold. |
| `edge-added-after-a-refounding-never-starts` | It shows its known issue, as before. |

`fence-end-claims-success` was suspected too, but sends no Reserve after its break. It takes the end of the fence for the arrival of the order, and so proves nothing whenever the fence outlasts its 10 s wait: 1 run of 60, and 3 of 3 with the edge cut off from every steward. Its replacement, `fence-end-across-a-reboot`, holds.

The planted bug "a copy's ended ids are not saved" had escaped its story, since a run that begins on a copy restates its book at once. A second story now crashes before the run, and catches it.

The judge still passes a lost Release whose reservation returns confirmed, since the edge cannot tell that one from the others that it restores. It now fails one that returns with other terms, or past its expiry.

## What is left

- [A late Rx request](bugs/a-late-rx-request-revived-its-call.md) that is not marked as a retransmission is dated as new.
- An undated Reserve that is over a minute late can still revive its id, or take it from a lost session that has yet to renew. A late Modify with no revision still undoes a later one. Each has the same bytes as a new call that the API allows, so to refuse it is to refuse those calls for good, and not for a minute. A dated one [is refused](bugs/a-dated-reserve-outlasted-its-tombstone.md).
- A restored reservation whose Release was lost is live again.
- A caller that makes a *new* call with an id that it released in the tail is admitted, where it would have been told that the id has ended. It knows what it then holds.
- An old image that no node has heard past is taken for a loss of power. A replaced machine that runs on can release an id after its replacement has started.
