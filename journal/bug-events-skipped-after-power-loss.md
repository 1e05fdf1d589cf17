# A power loss made readers skip saved events

Found by model testers: `kb6-events-lost-at-power-loss` in ../shared/bugs/record. A reader that was 200 events behind got none of them, although the disk had lost nothing.

A doubt gave the events a new stream, which put every cursor out of range at once. The documented way back, `List`, then led past the unread ones.

The events before a break are as true as they were. So the edge remembers where its last 16 streams ended, and serves a cursor on one of them up to there. Only then does it say `out_of_range`.
If the log's last run was unconfirmed, a rival may have shown other events under the same numbers, and that stream is not kept.

Going on into the new stream without an error was weighed and dropped: the reader would not learn that events may be missing, or that a merge has changed reservations without any.

`TestAReaderGetsTheEventsFromBeforeAPowerLoss` failed before. Chaos then failed 6 of 1,000 seeds, because its checker took any short page for "caught up". The contract says that only of an empty page,
and the last page of a broken stream is short. The checker now makes that one exception, and still fails an empty page on such a stream.

Events that were only on a lost disk's copies are still lost, and so are any between the doubt and the reader's `List`, unless it reads with no cursor.
