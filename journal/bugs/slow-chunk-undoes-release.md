# A replacement renewed released ids while a slow chunk was on its way

**Found by** a model tester of [the fix for queued chunks](queued-chunk-is-taken-for-silence.md), with `slow-chunk-undoes-release.py`.

**How it showed.** Only one backup's copy held some releases, and its line dipped from 10 Mbit/s to 256 kbit/s during the read. The edge renewed about 50 of those ids, and they stayed live.

**Cause.** The edge waited for a late chunk only while the backup's receipts came. On a real connection they wait behind that chunk. The earlier fix's test had let them pass it.
That fix also covered only renewals: a start and `fence end` went on after about 2 s, and a former backup's fetch was given up.

**Fix.** A fetch that has had any of its copy is stuck only after 18 s of silence, for every purpose (`backup/fetcher.go`). The rule about receipts is gone.
The receiving transport also reports each 16 KiB piece of a chunk (`peer/link.go`), so a chunk that takes longer than that is no silence. Nothing new is sent.

**Cost.** A backup that dies partway through giving a copy that holds more now holds up a start, renewals of restored reservations and `fence end` for 18 s, where it was about 2.

**Tests.** `TestALineThatSlowsDownDuringAReadUndoesNoRelease`, for a present and a former backup, and `TestEachPieceOfAChunkSaysThatItIsComing` fail without the fix.
`TestLargeMessageAndCalls` now sends its 10 MiB in a `Ship`, which has no such reports. The script renews no released id at 256, 128 or 80 kbit/s.
