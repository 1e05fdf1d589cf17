# An end that a late copy brought had stale terms

**Found by** a model tester.

**How it showed.** A reservation was modified and released, and the edge restored a copy from before both. When the other copy came, the `KIND_RELEASED` had the rate from before the Modify.

**Cause.** The merge took only the [kind](late-merge-calls-releases-dropped.md) from the copy's event, and ended the entry that the book had.

**Fix** (`takeLastTerms` in `edge/lateend.go`). If the copy's event has a later revision, the entry first takes its terms, with a `KIND_CHANGED` in the same frame. So a reader that sums rates takes away what it has added.

**Test.** `TestALateCopyEndsAReservationOnItsLastTerms` fails without the fix.

**Cost.** One more event for each such end. A merge keeps the terms of the ends that it has read, and not just their kinds.

**What is left.** If the copy no longer has the event, no record has the last terms. After an Extend alone, the end still states the restored expiry.
