# One call that states what is wanted

## The problem

A correct caller had to handle revisions, incarnations, dates and `data_loss`. The Python example took 151 lines for one reservation, and could not change channel. Of three quick channel changes the first won,
since the other two named a revision that had passed. A box that was switched off and on could not use its id for a minute. The gate made three calls for each new viewer, and added 3.5 to 3.8 ms at p99.

`Ensure` is RSVP's soft state with a sequence: the caller says what it wants now, and says it again. [The API](../docs/coding/api.md#ensure) has the contract.

## Built from the steps that there were

`edge/admit/ensure.go` has no rule about quota, horizons, tenants, breaks or giving way. It only picks among `create`, which is the second half of `Reserve`, `change` and `extend`.

| A change of a live id could be | For | Against |
| --- | --- | --- |
| An `Extend` and then a `Modify` | It is the least code. | It writes two events. One that must give way could never be renewed by leaving the link. |
| A `Modify` and then an `Extend` | Leaving the link works. | The first can succeed and the second fail, so `rejected` would come with the new channel standing. |
| Always an atomic batch of the two | It is all or nothing. | It has two events, and a trial's allocations, for every change of channel. |
| **One `change` whose choices have the later expiry** | It has one record and one event. | It does not ask whether the reservation must give way. |

We took the last, after asking that first. Only when the answer is yes does the edge run the request as an atomic batch of one, with a `Modify` and an `Extend` in it.

The same trick covers the moment after an expiry. An entry reads as expired a little before its room is freed, in case the edge's clock is ahead. Freeing it early and then rejecting the new one would overbook, and
making the caller wait would be a false reject on a full link. So the old entry is freed in a trial, and only if the new one fits. A mere repeat must then hold all that the old one held.

## Where a sequence lives

A live entry has its sequence, and `Terms` holds the hash of that sequence's wish. An id that is not live has a **bar** beside its tombstone, in a map, so that the tombstones of other callers stay at 24 bytes.

- We first meant to give the bar a tombstone of its own, under a narrowed key. The two would be forgotten in different slices, and an `Ensure` in between would get `failed_precondition` for no reason.
- Every record of a tombstone states its bar. With a separate record, a tombstone that was dated afresh during a compaction would have lost it.
- A rejection leaves a tombstone too, which reads as unknown to the other calls, since a rejected id may be used again. It counts against the same budget as the Release of an unknown id.
- A revision tells two holders of an id apart by the millisecond of their admits. That was enough while an id stayed dead for a minute. The bar now keeps the last revision, and the next holder begins above it.
- A `Release` with no sequence bars all sequences. Its contract says that the id stays dead.

A request that waits at first recorded its sequence and renewed the id beforehand. It now [changes nothing](bugs/a-waiting-ensure-spent-its-sequence.md).

## The repeat of a rejected change

A repeat never moves a reservation, and a rejection records its sequence. So "send it again after `retryAfter`" cannot work for a change, and the contract did not say what that repeat answers.

| Answer | Why not |
| --- | --- |
| `admitted`, with the old terms | A caller whose first answer was lost would take its change for granted. |
| `outdated` | A session would take that for another writer, and give up. |
| The first reason again | `QUOTA_ON_ITS_WAY` would have it repeat for ever. |

It gets a reason of its own, `REASON_REJECTED_BEFORE`, and callers are told to give a `wait`. The reason is not counted among the others, whose array goes between nodes.

A repeat that might be raised first listed its present terms as the last choice, as a `Reserve` with options does. The edge then only notes a miss, and in a test it never fetched the quota. The better options are now weighed alone, as a request that will be retried.

## The gate

A gateway keeps no state, so it cannot know that a viewer is new.

| Option | Why not |
| --- | --- |
| An `Ensure` for each request, with the time as its sequence | It lowers a rate at once, while the last piece still flows. Each request is a write. |
| One with a fixed sequence | Each request is still a write, where one in half a ttl is enough. |
| A sequence that falls with time, so that later requests are outdated | A gateway whose clock is behind would change the terms. |
| **An atomic batch of two, at the sequence 1 and at the time** | It admits an unknown id. For a known one it is outdated, shows what stands, and writes nothing. |

That is right only if the viewer's own id is never unknown while it is booked as `ID~again-1`. We meant to accept a double booking for one ttl, until we read that the audit forbids it.
So whatever admits or extends another id first leaves the viewer's own dead for a minute. A ttl of over 50 s could outlast that, and keeps the three calls. So does feature version 7, which the directory tells.
The older code therefore stays, and the gate has grown by about 110 lines. A gateway of 0.8.0 beside a new one leaves no such tombstone, so a viewer whom it has given another id can be booked twice for a ttl.

## What was not moved

**The Go client's sessions** promise to report a loss, to go along with an operator's change, to touch no later holder of their id, and to work during an upgrade. `Ensure` admits an expired id again without a word,
and cannot take over what `Reserve` made. Sessions would need both ways until feature version 7 is gone, so nothing could be deleted.

**Rx** builds each update on the reservations as it reads them, and two gateways share no counter to draw a sequence from. It must also tell its peer when a call has been lost, and work at version 7. It keeps its revisions.

## Checking it

- The Spin model passed at once, and one of its switches broke nothing. An `else` at the start of an inline had competed with its caller's other options, so no live id was ever rejected. With that mended it has 3.6 million states, and each of nine switches breaks it.
- To the simulator's checker an open `Ensure` may be a `Reserve`, a `Modify` and an `Extend`, so all of its rules apply. `check/ensure.go` adds the order of sequences. A third of the seeds have boxes.
  1,300 seeds with boxes in every one found nothing in the edge. Eight planted bugs are each caught within 30 seeds. A ninth, that a bare change of sequence is not logged, took 285, and has a test of the edge instead.
- The audit's boxes found that one listing can show an id twice, since the id can now end and begin again between two pages. The manual says so, and the audit allows it only where the first can have ended.
- `bench --ensure` puts it under the judge, with one writer for each id and no late copies. `primetime` and `faults` pass.
- The alert about lagging quota divided by the number of Reserves, and would have fired in a fleet of boxes.

## What it costs

[The figures](../docs/figures.md#ensure) have the times. The aim was that a renewal costs no more than an `Extend`. It is an `Extend` and a hash in the core, which a profile puts at 2% of the edge's time, and its longer request takes about 1.5% more to decode.
An admit and its release cost a quarter more than with `Reserve` on a stream. The largest part that a profile shows is the map of bars, at 5%. Not looking there for a new id gained 3%.

The first version made `Reserve` and `Release` 3% slower on a saturated stream (12.7 to 13.1 µs, and 12.4 to 12.8). A Release looked its id up twice, and each slot had another word. Both have gone since, with other changes to the book, and were not timed by themselves.

## What a model tester found

**One that had to give way never reached its later options.** With the options `bare` and `alt`, and `bare` lowered, a higher sequence was rejected although `alt` was empty. The `Modify` in the trial took the first option, since
staying always fits, and the `Extend` then refused it. The test had only changes with one option. The batch's search now passes over that option, as it does those of earlier parts.
Dropping the options that cross the link beforehand would be simpler, but a box may leave a refused channel for one that goes on flowing there.

**A lower rate on that link is still rejected**, even if the link would then fit. A `Modify` lowers it, and an `Extend` passes once the steward has heard. The edge cannot know that beforehand.
Renewing whatever is lowered would let a box stay for good by giving up a kbps each time. Lowering without renewing would need `admitted` for less than the ttl, or `rejected` with the old terms gone. A short `ttl` asks for just that, and the manual says so.

**After an operator's `Modify`, a repeat was `admitted` with terms that it had not asked for**, such as another path at a seven-hundredth of the rate. A `Modify` now sets `Unmet`, which has come to mean that the options must be compared.
So a repeat is also admitted again once an operator has put the terms right.

**The gate refused a viewer who was booked** under another id, if its own was unknown and was rejected for anything but room. A gateway of 0.8.0 leaves such viewers. The gate now looks at the other ids after any rejection.

One path for every ttl and version cannot be one call. Version 7 has no `Ensure`, and any call that admits before it looks rests on the minute for which an id stays dead. Looking first, with all the ids in one batch, would be one path of two calls,
and would read 16 to 242 ids for every piece. We did not build that.

**The alert about lagging quota** was diluted by renewals, and by the two `Ensure`s of each piece at the gate. It now divides by the admits and the rejections.

### After a blackout

If no stopwatch has measured the gap, an id whose expiry has passed gives `unavailable` for what was left of its ttl. A caller of `Reserve` takes a new id, but a box has one for good. In a test it waited out all 90 s.

| Option | What it costs |
| --- | --- |
| Renew it as if it were live, since it would be admitted in either history | We built this. It keeps every hard promise, but a listing has already left the id out, no event tells of its return, and its bill runs through the blackout. Of 600 chaos seeds with boxes, 12 failed as `revived`. |
| End it and admit its successor, as just after an expiry | If it is the wall clocks that are wrong, that ends it early, and a shorter `ttl` shortens it. |
| **Let the caller do so in an atomic batch** | The box needs a rule for it. The edge refused even this, since it screened the `Ensure` before the `Release` was tried. |

### What a renewal costs

A profile showed three tenths of a renewal in a group going to find that it adds nothing, with three searches of the group for each share. A holding that takes its own place now adds nothing without them.
300 chaos seeds, with the searches kept as an assertion, found no exception. These are the µs of a call in four runs of `BenchmarkRenew`, eight benchmarks at once on a 32-core virtual machine.

| Live | `Extend`, before | After | `Ensure`, before | After |
| --- | --- | --- | --- | --- |
| 15,000 in groups | 3.2 to 4.3 | 2.8 to 3.3 | 3.5 to 4.8 | 2.9 to 3.5 |
| 1.5 million in groups | 3.4 to 3.7 | 2.7 to 3.6 | 3.3 to 4.0 | 2.9 to 3.7 |
| 15,000 in none, which this does not touch | 2.0 to 2.7 | 1.8 to 2.3 | 2.0 to 2.9 | 2.0 to 2.8 |

So the aim is still missed, by about 5% in groups and up to 20% without. An `Ensure` runs all of an `Extend`, after a hash of its terms and another look at its entry, and its record is 9 bytes longer.

### Seeing the tests fail

Twenty-three bugs were put into the edge, the server, the Go client and the gate, and five into the Python example. Two went unnoticed: a `Release` that ends no wait, and a Go client that gives no `wait`. Both tests now fail for them.
