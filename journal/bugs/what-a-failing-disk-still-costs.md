# What a failing disk still costs

**Found by** models, while they fixed and tested the handling of disks. These are open. No fix was tried, except where one is linked.

| What happens | Cause | A fix would take | `TestKnownIssue`… or case |
| --- | --- | --- | --- |
| A lasting bad block keeps a node down. | A start cannot tell it from an error that passes, and giving the log up would lose what no backup has. | [Since fixed](an-unused-bad-block-kept-a-node-down.md) for blocks that hold no piece of the log | `ABadBlockThatMayHoldARecordKeepsANodeDown` |

A second model read the argument about the bad block. It holds for a block that may have a piece of the log: the node refuses in both histories, and loses nothing.
It does not show that no fix exists. A start could keep the files and go on as after a lost disk, at the price of a fence and the tail whenever the error would have passed. That has not been tried.

## Refusals on a disk that another file has filled

`events-read-as-gone-after-a-full-disk-is-freed` sometimes ends unproven, since its Reserves are refused for 30 s. That is the [stated share](../../docs/operating/settings.md#disk-space) of a small disk, and no stall.
The other file leaves the node the 24 MiB that it had. The log shrinks to about 8.5 MiB, and 15 MiB stay free for its two copies. The ids of the last minute's 100,000 to 115,000 sessions fill that share, and the case makes 110,000.
With 120,000, 0.7.0 refused from about 115,000 on, and this release from about 103,000 on, both before and after its changes to volumes (one run each, side by side). In six other runs it took over 111,000. New ids were admitted again as the old ones lapsed, a minute after the load began.
