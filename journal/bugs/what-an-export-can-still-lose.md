# What an export can still lose

**Found by** models, while they fixed and reviewed the export. These are open. Nothing was built for them, except where that is linked.

| What happens | Why it stays | `TestKnownIssue`… |
| --- | --- | --- |
| Unread events make way. | An edge could refuse admits while an export is behind. But no export reaches a cut-off edge, so it would stop deciding alone, and any read token could stop every edge. On a finite disk, either that happens or events go. | `EventsThatOutgrowTheirRoomMakeWayUnread` |
| A full NATS server that frees room takes an event ahead of one that it refused. | Nothing is lost. One round trip for every event [was too slow](a-full-account-got-events-out-of-order.md). | `AnEventCanPassOneThatAFullServerRefused` |
| A read token holds up a retirement. | Exports use such tokens, so a made-up name looks like a real one. Its holder can run the real export once, to nowhere, and every node then has the same messages as from billing that runs each month. Waiting is the only safe answer to both. A role for exports would leave those of 0.7.0 unawaited, and would only move the same power to that role. | `AReadTokenHoldsUpARetirement` |

## A second reading

Another model tried to break each argument. Most show a price, and not that no fix exists.

| Row | Verdict |
| --- | --- |
| Unread events | It holds. Events can be refused only with their admits, and a cut-off edge must admit. |
| `--once` | Broken, and [fixed](once-succeeded-without-an-abandoned-edge.md) from version 7. Backups could also serve a dead edge's volumes, but a new disk already brings those back. |
| An undone tail | No fix can keep such events from every target while an edge decides alone and readers are served at once. The target is [now told](a-target-kept-undone-events.md). |
| A clone | It does not hold. A fork and a put-back look alike, so `retire` can wait in both. It [now does](a-clone-reported-for-its-export.md). |
| Below version 6 | It does not hold. The command [now refuses](retirements-before-finish-upgrade-lost-events.md). |
| A full server | It holds for the server's limit. An account's limit can be read, but that takes a permission that users have not been told to give. [Padding](a-full-account-got-events-out-of-order.md) has since narrowed both. |
| A read token | It holds while exports use read tokens. Nothing is lost, and `retire` shows the name. |
