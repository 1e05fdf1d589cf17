# The bytes of a reservation

## The problem

1.5 million reservations with ids of 36 bytes raised an edge's resident memory by 185 to 194 bytes each (`benchmarks/edge -live 1500000 footprint`, less an empty edge). The aim is 130.
A slot had 80 bytes, and `Ensure` had just made that 88. The text took 40, and the index about 13.

## What a slot does not need

| Change | Slot | Resident bytes each |
| --- | --- | --- |
| Before | 80, and then 88 | 194 after 2 s, and 185 after 70 s |
| Rare fields lie behind the text, only in entries that have them | 56 | 160 after 2 s, and 155 after 20 s |
| The key is worked out from the id | 40 | 138 after 70 s, but 168 after 10 s in another run |

Each figure is one run. They depend on how far Go's scavenger has got since the table was filled, so only the two after 70 s compare well.

A Modify's hash, a sequence and a rate above 4 Tbps are rare. So is a revision other than the one that follows from the admit's time. Each has a flag, and a word in the text's cell.
A map for each was the other option, as for holds. But every reservation that `Ensure` makes has a sequence, and a map's entry is several times a word.

The default tenant's key is a quick hash of the id, and the book needs the id at nearly every lookup anyway, to tell a collision. So a lookup now hashes the stored id and compares.
A listed tenant's key is SHA-256, which is too dear for that. It lies behind the text, and such an entry takes 16 bytes more.

That hash costs 4% of a start's processor time, by its profile. A replayed renewal must now load the text, which it did not. In two runs of `BenchmarkReserve` with 1.5 million, the cost was lost in the noise: 5.2 and 5.6 µs a pair before, and 4.9 and 5.5 after.

The extra words count as vacant bytes of their tenant's pages, so a tenant pays for its own. The budget counts 68 bytes for an entry where it counted 108, so an edge holds somewhat more before it refuses.

## What stands in the way

The table now takes about 94 bytes an entry, of which the id is 40. The rest of the 138 is the events in memory (7), the collector's allowance of an eighth, and the tenth above that which Go keeps from the system.

- An allowance of a sixteenth would save about 7 bytes, for twice the collections. Its effect on the tail was not measured, so it was left.
- Cells in steps of 4 bytes would save 4 for a UUID, and double the pages that each tenant may leave part full.
- Packing a UUID into 16 bytes would save 24, but no text could then be lent without a copy.

**The peak is still garbage.** While an edge is being filled or listed as fast as it goes, it may gather 128 MiB between collections. The peak fell only from 353 MiB to 318.

**A start still reads its whole log into memory.** With 1.5 million and a short log its peak fell from 405 MiB to 331, and it took 1.6 and 1.9 s on a busy machine. With a long log it took 4.1 s and 682 MiB before these changes.
Dropping frames as they are replayed would gain little, since all are read before the first is replayed. The frames are also walked four times: for the boot mark's digest, to find a rewrite that was left unfinished, to replay them, and to finish a compaction.
So streaming needs a reader that can fail midway in each of those, in the daemon and in the simulator. The start's time is flat: replay is 72% and charging the links 25%, and page faults are 9% of the whole.
