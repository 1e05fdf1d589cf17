# What a failing disk still costs

**Found by** models, while they fixed and tested the handling of disks. These are open. No fix was tried, except where one is linked.

| What happens | Cause | A fix would take | `TestKnownIssue`… or case |
| --- | --- | --- | --- |
| A lasting bad block keeps a node down. | A start cannot tell it from an error that passes, and giving the log up would lose what no backup has. | Proof that the block holds no piece of the log | `ABadBlockInItsOwnLogKeepsANodeDown` |
