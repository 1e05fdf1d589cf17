# A regain takes a lost Modify that a renewal had superseded

It is open. A model tester found it, on real processes (`regain-takes-superseded-modify.py`). It came with [an earlier fix](a-regain-undid-a-saved-modify.md).

**How it shows.** A reservation is lowered from 20 to 2 Mbps, which only one backup hears. After a lost disk it is renewed at 20 Mbps from the other's copy. After a second loss the lowered entry is restored, and lapses.
The holder regains before the renewal's copy is read, and is admitted at 2 Mbps. The answer states that rate, so nothing is overbooked, and a `Modify` can raise it.

**Cause.** `onLastTerms` takes a later revision for a later change, and an Extend keeps its revision.

**Why the edge cannot know better.** Without the renewal, the Modify is the last confirmed change, and the regain must keep it. The edge has then read the same copy, and gets the same request. Only the unread copy differs.
Once that is read, the regain's answer is the last confirmed change. To refuse regains until every copy is read would lose sessions whenever a backup is away. To undo the earlier fix would let one power loss undo a Modify, where this takes two lost disks.

**Test.** `TestKnownIssueARegainTakesALostModifyThatAnUnreadRenewalSuperseded` tells both stories, and checks that their regains are the same request.
