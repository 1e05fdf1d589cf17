# A late regain hid a lost Modify

**Found by** a model tester of [the fix for a late Modify](late-modify-hides-a-lost-change.md), with `late-regain-hides-a-lost-change.py`.

**How it showed.** A proxy held a session's regain. Its repeat was admitted, and a raise to 25 Mbps was confirmed. The disk was lost again with both, the held regain landed, and the session went on at 8 Mbps.

**Cause.** A regain's revision kept up with the clock, so the late one was above the lost Modify's, and passed for another caller's change.

**A fix that was undone.** In commit fd306da3 a regain gave the revision after the one that it named, so that every copy of it stayed below any later Modify. The script held, and so did every other test.
A model tester of that change then showed two new bugs on real processes, each about as rare as this one:

| Script | What happened |
| --- | --- |
| `regain-is-outranked-by-an-older-modify.py` | A Modify from before a confirmed regain came back from another backup with the higher revision, so it passed for a later change. |
| `late-release-ends-a-regained-holder.py` | Holders of one id are ordered by their revisions' times, so another holder's repeated Release ended the regained one. |

The second ends a live reservation, which is worse than a stale rate. Our wrong guess was that nothing needed a regain's revision to say when it happened.

**Not built.** A regain could name the incarnation that answered `data_loss`, as a Modify does. That takes another field, and an incarnation in each such error.
With the present fields the edge cannot refuse the late copy. If the disk was lost before any copy landed, the session's repeat is the same request to the same book, and must be admitted.

**Test.** `TestKnownIssueALateRegainHidesALostModify` is expected to fail.
