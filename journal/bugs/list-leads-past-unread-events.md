# After a doubt, a reader's way back led past events that the edge had

**Found by** a model, as what [an earlier fix](events-skipped-after-power-loss.md) had left open.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A reader got `out_of_range`, listed, and never saw a Release from between the start and its listing. | `List` gave the present cursor, since it did not know where its caller had stopped. | `List` takes the refused cursor as `after`, and `eventCursor` then leads to the first unread event (`history.resume`). `headroom events` prints that cursor with its error. |
| A cursor from over 16 doubts ago gave none of its saved events. | Each break logged all the former streams, so only 16 were kept. | A break logs only its own stream (`noteBreak`), and 1,024 are kept. |

A stream that the edge does not know, as after a lost disk or over 1,024 doubts, resumes at the oldest event that is kept. That can repeat events, but skips none.
A cursor that is too old still resumes at the present: on a busy edge the oldest event would be gone by the end of each listing.
Events from before a later break come under that break's stream, so their reader lists again. A merge may have brought back a reservation that they end.

| Other option | Why not |
| --- | --- |
| Every `List` gives the cursor of the break | A new reader and one that slept through three breaks send the same request. One of them would get events twice, or skip some. |
| The old cursor reads on to the present, and fails there | It still skips what happens between the error and the listing. |

**Tests.** `TestAListAfterADoubtLeadsToTheEventsSinceThen` and `TestAReaderThatSleepsThroughManyDoubtsGetsEachEventOnce` fail without the fix. `TestAListingGivesTheCursorForTheEventsAfterIt` covers the field on real processes.

**Cost.** One more field in `ListRequest`, and one more kind of note in the log. A reader that leaves `after` out still goes on from the present. One that slept through several breaks lists once for each.
Like a reader with no cursor, it also gets the events of a run that was never confirmed.
