# The Go client confirmed an atomic batch with an outdated Modify

**Found by** a model tester, beside `stale-modify-succeeds-across-a-restart`.

**How it showed.** Two callers each add 5 Mbps at one revision, the second in `Atomic`. Both are confirmed, and the rate rises by 5.

**Cause.** The edge takes such a Modify for a repeat, and sets `outdated` in its result. `AtomicError` did not look at that.

**Fix.** It gives `Aborted`, as `Modify` does, and says that the rest took effect. The edge cannot fail the batch instead, since a repeat must succeed.

**Cost.** A batch with a Modify whose first answer was lost now gives `Aborted` too.

**Test.** `TestAnAtomicBatchWithAnOutdatedModifyIsNotConfirmed`.
