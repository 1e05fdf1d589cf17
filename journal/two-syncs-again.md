# Two syncs again

[One sync](one-sync.md) made a trusted disk as quick as any, and let one dropped sync overbook a link. Safety outranks that speed.

After each sync of a trusted log, a second one puts the number of the last piece in the file `synced`. Only then is the frame reported. A log that ends before that number is damaged, so the start breaks, and takes its sound part or a backup's copy.
The slots stay, since they repair one lost write with no fence.

## Options

| Where the second sync goes | |
| --- | --- |
| A seal in the same segment | It needs no new file, but a drive that loses that file's last writes loses the seal too. |
| A seal in a spare segment | The previous release would read it, but a log may have no spare, and the pool deletes them. |
| A file of its own (chosen) | A torn or missing one says nothing, so twelve bytes will do. The previous release ignores it, and leaves it too low, which is harmless. It takes one block at the first trusted write, and [a seal stands in](bugs/a-receipt-that-could-not-be-saved-stopped-the-edge.md) if that fails. |

## Cost

`benchmarks/edge beside` gave both builds 250 reserves a second at once, on a busy machine. Each row is one run of 3 s, so the tails are rough. The new build has this release's other fixes too.

| Disk | 0.7.0: µs of the core for a reserve and its release; p99, ms | Now |
| --- | --- | --- |
| Untrusted | 679; 6.0 | 814; 5.3 |
| Trusted | 725; 5.9 | 1,008; 7.6 |

The median was not measured again. The earlier second sync made it 1.5 to 1.6 times as long.

A drive that drops both syncs still goes unnoticed, unless another node has heard more.
