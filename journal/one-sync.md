# One sync on a trusted disk

## The problem

A start after a power loss believes a trusted disk. If the disk has lost the log's last write, what is left looks like a torn end, and answered admits vanish with no fence.
The first cure synced the log's position to a second file before each answer. The two syncs cannot overlap, so a trusted disk answered up to 1.9 times slower, and the setting that most sites need was the slow one.

## Options

`experiments/tip` times one commit at 250 a second, on ext4 in a virtual machine that was busy with other work. These are the medians of three runs.

| Write | p50, µs | Against once | A lost last write |
| --- | --- | --- | --- |
| Once | 379, 362, 400 | | Goes unnoticed |
| Once, then the position under a second sync | 676, 685, 643 | 1.78, 1.89, 1.61 | Is noticed, and fences |
| Twice in one file under one sync (chosen) | 388, 377, 361 | 1.02, 1.04, 0.90 | Is repaired |

Whole answers were timed with `headroom bench`, on the scenario `steady` with six edges at 250 reserves a second each. A trusted and an untrusted cluster ran side by side, so that both met the same noise.

| Build | Untrusted p50, ms | Trusted p50, ms | Ratio |
| --- | --- | --- | --- |
| Second sync | 0.76, 0.75, 0.60 | 1.19, 1.20, 0.91 | 1.52 to 1.60 |
| One sync | 1.09, 0.69, 0.66, 0.66, 0.71 | 1.13, 0.71, 0.69, 0.69, 0.74 | 1.03 to 1.05 |

The machine was too busy for the tails to mean anything.

A prototype put the second copy in a file of its own, with `sync_file_range` and the first file's flush. That needs no room in the segments, but on a copy-on-write file system it saves nothing, since only `fdatasync` writes the metadata.
What one sync gives up: a drive that drops a whole sync loses both copies, and only a node that heard past it can tell.

## The layout

- **Two slots at the end of each segment, by turns, each with all of the log's last block.** A power cut may ruin the blocks that are being written, and those are the log's last and one slot.
- **A slot has raw bytes, and is read back piece by piece.** Whole pieces would make its size depend on the frame before. Raw bytes alone would let a slot from a failed write, or from the segment's last use, overwrite newer frames. So a piece never replaces one that was written later.
- **The bytes are inverted**, so the search for pieces does not find them, and a segment needs no flag. Trust can be given and taken at any frame.
- **A slot is a sixteenth of its segment, and 64 KiB at most.** Slots that grow with the frame would make half of a segment unusable at worst, and the edge could no longer be told how much it can surely write.
  A sync that does not fit is followed by a synced seal. A loss there is noticed and not repaired, at the old price.
- **Seals go to a slot, and the header has a block to itself**, so nothing rewrites a block that no slot covers.

A mirrored log counts a fifth of its space as overhead.

## Wrong turns

- A seal that fails to sync must not rewind its frames. It may be on the disk, and would then call frames synced while they are being overwritten. The frames stay, and only their report waits.
- A start wrote back all that the slots had, since an earlier repair may be in the page cache alone. But an older slot can have only the first part of a block, and a power cut that ruined the rewrite lost the rest. The test with ruined blocks found that at its second seed. Sound bytes are now rewritten only in whole blocks.
- That fix counted a seal towards a whole block. It took 190 seeds to find, and the test had 60.

## Does the test notice?

Each of these changes fails a test in `mirror_test.go`: one slot for two, no check of which piece is later, no writing back, no seal after a large frame, and no second try at a repair whose sync failed.
