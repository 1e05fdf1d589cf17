# A note on Release

## The problem

An Rx gateway must tell a release by another gateway, after which the peer knows that the call is over, from anybody else's, after which it must abort the call.
It marked its own by renaming the reservation's group in the same batch. That failed in two ways, and each sent the peer an abort for a call that it had ended.

- A renaming is a change, and some edges [take nothing but releases](bugs/an-ended-rx-call-got-an-abort.md). An exception in the edge covered most of them, at the price of a batch that did more than its parts would. Three kinds of edge were left.
- The renaming costs an event, so the gateway that had granted the call last left it out. [A gateway that lagged](bugs/a-lagging-gateway-releases-unmarked.md) believed that wrongly, for 18 of 20 calls that ended at once.

## Options

| Option | Gain | Cost |
| --- | --- | --- |
| Rename at every release | It cures the second fault. | One more event for each call, and the first fault stays. |
| A note of free text | Any caller could say anything. | An end is 25 bytes, and a full disk keeps just that much for each reservation. A text would need space that such an edge lacks, or be dropped just where it is needed. |
| **A number from 1 to 7** | It cures both. It fits in three spare bits of the event's kind, so it takes no byte of the log. | One byte in a volume, for an event that has one. |

The edge's exception is deleted, with its two files.

## What stays

Below feature version 8 an edge drops the note, since the last release could not read it. So a gateway still renames when it ends another's call, where the edge takes that.
That can go once 8 is the lowest version. Until then, such an end costs the same extra event as before, and a fenced edge at version 7 can again cause a needless abort.

Undoing an unanswered admit still renames too. It needs the `Modify` anyway, since only that can be made to depend on one revision.

**Tests.** `internal/core/edge/note_test.go` and `internal/serve/rx/release_test.go`. Chaos gives its releases notes, and its checker demands that an event reads the same from memory, a log and a volume.
