# A power loss made readers skip saved events

Found by model testers: `kb6-events-lost-at-power-loss` in the `record` cases. A reader that was 200 events behind got none of them, although the disk had lost nothing.

A doubt gave the events a new stream, which put every cursor out of range at once. The documented way back, `List`, then led past the unread ones.

The events before a break are as true as they were. So the edge remembers where its last 16 streams ended, and serves a cursor on one of them up to there. Only then does it say `out_of_range`.
If the log's last run was unconfirmed, a rival may have shown other events under the same numbers, and that stream is not kept.

Going on into the new stream without an error was weighed and dropped: the reader would not learn that events may be missing, or that a merge has changed reservations without any.

`TestAReaderGetsTheEventsFromBeforeAPowerLoss` failed before. Chaos then failed 6 of 1,000 seeds, because its checker took any short page for "caught up". The contract says that only of an empty page,
and the last page of a broken stream is short. The checker now makes that one exception, and still fails an empty page on such a stream.

**A merge used up the 16 places.** A model tester found that (`late-merge-hides-saved-events.py`): a cursor gave none of 200 saved Releases once a late backup had been merged under load.
A merge breaks the stream after every 8 entries, and each break that followed an event took a place. Dropping the streams from within the merge would only have moved the skip to readers that began during it.
Now the streams that one process begins in a row are a family. Their names share the high 32 bits, they take one place, and a cursor on any of them reads up to the family's last break. So a merge takes two places at most.
A family ends with its process, since a lost run may have gone on under its names. The log's format is the same.
A stream with no events of its own was not kept at all, although a reader that starts with no cursor gets older events under its name. It is now kept, and is the first to go.
`TestNoReaderSkipsEventsWhenRequestsComeBetweenTheSlicesOfAMerge` and `TestAReaderThatBeginsBetweenTwoPowerLossesGetsTheEarlierEvents` failed before.
It costs a reader some events from after its own break before the `out_of_range`, and another edge's cursor now passes for a former one about once in 250 million times. A reader that sleeps through over 16 starts in doubt still skips.

Events that were only on a lost disk's copies are still lost, and so are any between the doubt and the reader's `List`, unless it reads with no cursor.

[A later fix](list-leads-past-unread-events.md) ended the skip at `List`, and that after 16 doubts.
