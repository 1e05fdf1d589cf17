# Rejections went missing with no notice

**Found by** a model tester, on real processes of 0.9.0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An export was killed after a notice, and the edge restarted again. The target dropped the next, wider notice as a repeat. | A notice was named only by the feed that had ended. | Its id names the next feed too. |
| A retired edge's last 20 rejections were missing. | Only an edge's next answer could make a notice. | The state owes one for a retired edge until the target has taken it. |
| NATS lost its store, and got neither the rejections of an earlier feed nor a notice. | The export went back to no place at all, which it took for a first export. | It goes back to the first feed that it ever read. |
| An id that was rejected again after eleven minutes got no event. | Ids were forgotten only by generations of ten minutes. | Each id has the time of its last rejection. |

**Options.** The time of sending in a notice's id would be as safe, but no repeat could then be dropped. A field of its own for an id's time took a storm's memory to 21.6 MiB, past the bound of 20. So the time shares a word with the refusal's number.

**Cost.** Every retirement gives a notice, and so does each edge that was retired before the upgrade, once. A retry writes to the table of ids, where it only read. The state file has a new field, and one from 0.9.0 gives a notice that reaches back to 1970 if its target loses everything.

**Tests.** `TestANoticeThatTellsOfMoreHasAnotherID`, `TestARetiredEdgesRejectionsGetOneNotice`, `TestATargetThatHasLostEverythingIsToldOfTheFeedsThatHaveEnded`, `TestAnIDThatIsRejectedAgainAfterTenMinutesGetsAnEvent`.
