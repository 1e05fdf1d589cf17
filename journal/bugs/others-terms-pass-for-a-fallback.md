# A Modify was confirmed with terms that somebody else had set

**Found by** a model tester of the clients, with `own-revision-outdated-is-success.py`. The case of an unanswered attempt was left open by [the earlier fix](stale-modify-passes-for-applied.md).

**How it showed.** "25, or else 8, or else 2" was confirmed at 2 Mbps on an empty link, after somebody else had set 2. That took an unanswered attempt, or a revision of the caller's own, or a batch.

**Cause.** To an earlier revision the edge showed the reservation if *any* option was met, and the client could not tell whose work that was. `Client.Modify` with a revision dropped the `outdated` flag, and a batch's result had none.

**The fix.**

- The entry's 13-bit fingerprint of its last Modify, which only drifting options used to set, is now kept for every Modify with several options. An earlier revision is answered only if the first option is met or the fingerprint matches. Otherwise it is `aborted`.
- The same request may have been made long ago by another caller. So the client then weighs its options again from the revision shown, which by now can undo nobody's different change.
- A caller's own revision that is outdated at an attempt, with none unanswered before it, gives `Aborted`. `Result` has `outdated`.

I had written that the client "cannot tell whose they are", and took that for a proof. It only had to learn whether they came of the same request. Asking again without the edge's help lets a change land twice, around somebody else's.
A nonce in each Modify would be exact, at 8 bytes for every reservation.

**Tests.** `TestSomebodyElsesTermsDoNotPassForAFallback`, `TestAModifyThatWentUnansweredStillTriesItsBetterOptions`, `TestAModifyAtAnOutdatedRevisionOfTheCallersIsAborted` and `TestABatchSaysThatAModifyWasOutdated`.

**Cost.** A Modify with options whose answer was lost takes one more round trip and one more `KIND_CHANGED`. One in 8,190 of others' Modifys with options passes for the same request.
