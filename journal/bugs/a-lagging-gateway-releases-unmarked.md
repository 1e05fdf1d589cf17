# A call that ended at a lagging gateway got an abort

**Found by** a model tester, in the last recorded check under faults.

**How it showed.** A call opened at one gateway, was updated at the second, and ended at the first. The second then told the peer to abort it. Under faults that happened a second after the update, just after the edge's restart. With no fault, 18 of 20 calls that ended at once got an abort. 0.7.0 does the same.

**Cause.** A gateway leaves [the mark](an-ended-rx-call-got-an-abort.md) off its release if it believes that it granted the call last. It learns of another's update only from the edge's events, which come later. The other gateway takes the unmarked release for a stranger's.

**Not fixed.** It was found too late to try. Marking every release should do, at the cost of one more event for each call. Nothing is lost, leaked or overbooked.

**Test.** `experiments/cases/call-ended-at-a-lagging-gateway-gets-an-abort.py`.

**Since then.** [A note on Release](../a-note-on-release.md) has fixed it: 0 of 20 calls get an abort.
