# A notice for every lost tail

0.8.0 left out the notice of a lost tail if its state file showed that the target had nothing of it. A state file cannot know that: an earlier one may have served the same target, or this one may come from a snapshot. The target then kept events that had been undone.
The belief took a flag in the state file, a second file whose inode vouched for the first, and a list of spared tails to send late. All of that is gone, and every tail gets its notice.

This had been [built once and undone](bugs/an-older-state-left-undone-events-standing.md), since receivers that expect a reservation in every event fail at a notice, and notices now come after each power loss on an untrusted disk.
That worry was real. Of eight older scripts that read an export's lines, one failed at once on the missing `reservation`. So a notice's `data` now has the kind `KIND_UNSPECIFIED` and a reservation with an empty id, which match nothing. It still has no `subject` and no `time`.

The cost is one more message for each break of an edge.

A receiver that goes by `type`, as 0.8.0 told it to, is not affected. One that told a notice by the lack of a reservation would now miss it, so the changelog says so.
