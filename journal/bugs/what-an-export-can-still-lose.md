# What an export can still lose

**Found by** models, while they fixed and reviewed the export. These are open. Nothing was built for any of them, and no second reader has tried to break the arguments.

| What happens | Why it stays | `TestKnownIssue`… |
| --- | --- | --- |
| Unread events make way. | An edge could refuse admits while an export is behind. But no export reaches a cut-off edge, so it would stop deciding alone, and any read token could stop every edge. On a finite disk, either that happens or events go. | `EventsThatOutgrowTheirRoomMakeWayUnread` |
| `--once` succeeds after an edge was given up. | `retire` waits for a silent edge, and a new disk brings its events back, so this takes the operator's word. The export could fail unless it saw the drained edge's end, but an idle edge is rightly retired between two runs. So the plan and the directory must name the abandoned exports. | `OnceSucceedsWithoutARetiredEdgesLastEvents` |
| A target keeps events that a lost tail undid. | Telling it takes a type of event with no reservation, which today's receivers do not expect. Serving only what a backup has would hold up every reader while the backups are away. | `ATargetIsNotToldOfEventsThatWereUndone` |
| A clone of a whole disk reports for its original. | Each run could name the run before it, and the edge await both ends of a fork. A state file that is put back forks in the same way, and would then need `--abandon-export` at each retirement. | `ACloneOfAnExportReportsForIt` |
| Below feature version 6, `retire` waits for no export. | The node that decides may run a release that knows none, and no message may name one. The node that takes the command could refuse every such retirement, also where there is no export. | `NoExportIsAwaitedBelowFeatureVersion6` |
| A full NATS server takes a small event ahead of a large one. | Nothing is lost. A client cannot see the server's own limit, so only one round trip for every event would keep the order. | `AFullAccountTakesASmallEventAheadOfALargeOne` |
| A read token holds up a retirement. | Exports use such tokens, so a made-up name looks like a real one. Waiting is the safe answer to both. | `AReadTokenHoldsUpARetirement` |
