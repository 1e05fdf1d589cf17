# What outlasts a copy

## The problem

A copy of an old log may come hours late, and must then be merged, since what it holds is still live. It must not bring back what has ended meanwhile.
The first design used tombstones for that. They have no stamp, they last a minute unless prolonged, and a prolonged one keeps callers from the id. So copies were refused after ten minutes,
and a tombstone won or lost by guesses at its age. Eleven bugs came of it.

## The design

The book is a register for each id, in which the later stamp wins, and three things say that an entry has ended. Each only grows, and each travels with the log, so a merge is a join.

| What | It says | It lasts |
| --- | --- | --- |
| The ancestry | This log has read those runs that far. An entry of theirs that it lacks has ended. | For ever |
| An ending (`edge/endings.go`) | This id was not live at that stamp. | While a copy can be taken |
| The word (`lineage/word.go`) | An operator has settled those incarnations, or freed all on that steward's links before that point. | For ever |

A tombstone is now only for delayed Reserves. One under an id's own key is always the book's own incarnation's. A restored one is kept under the lapsed key alone, for what is left of its minute.
A copy with a gap is read as two histories, so that its old part is whole and its tombstones keep their true age.

## Options

They were weighed by argument, and only the last was built.

| Option | Why not |
| --- | --- |
| Prolong tombstones to the end of the doubt | The id is unusable for four hours, each costs 246 bytes of budget, and one long tombstone holds up the forgetting of its row of 1,024. |
| A stamp in every tombstone | A third more memory for every ended id on every edge, although only an edge in doubt needs it. It still ends after a minute. |
| A Bloom filter of ended ids | Its memory is fixed, but each false positive loses a confirmed reservation, and it cannot say when an id ended. |
| Keep endings only while a backup is unheard | An old disk, or a former backup, is a copy that the edge does not know of. |
| **A table of half-keys and stamps, kept in doubt only** (chosen) | 19 bytes of log for each end, and 192 bytes of budget. |

## The bound

Any id that ends in doubt might be live in an unread copy, and ids end without limit. No fixed memory can tell which of them a copy will name, so an edge must at some point refuse admits, refuse the copy, or stop remembering.
The first turns a power loss with one backup away into an outage, and the second loses confirmed admits. So it stops remembering, the least likely kinds first:

| Kind of end | Kept while endings take less of the budget than |
| --- | --- |
| Of a restored reservation, or found in a copy's endings or in a copy that is not whole | All of it. Each replaces something larger. |
| A Release of an unknown id | A quarter |
| Of an id that this incarnation admitted or renewed | An eighth: 420,000 ids for each GiB of memory |
| A tombstone of a whole log | A thirty-second |

Past that, a lost id that was admitted again and ended over a minute ago can return from a late copy. It reads as unconfirmed, and its bandwidth is still fenced. That was [later fixed](bugs/ends-forgotten-in-doubt.md).
Endings count in the budget, so an edge that is over about 70% of it can be refused admits late in a doubt. The refusal says so, and `fence end` frees them.

## Things that were not obvious

- **An order must not meet a merge.** Its pass keeps or drops every restored reservation, and the operator saw only those that were there. A copy waits, unerased, while an order stands.
- **A word makes an exception of the log's own book**, so it is taken only from a whole copy. A forfeit makes none, and is taken from any.
- **An id that the word overrules needs its dead minute too.** The first build skipped such entries in silence, and 20 of 80 repeated Reserves were admitted as new.

## Later

The bound above gave wrong answers, and the edge now [refuses instead](bugs/ends-forgotten-in-doubt.md) while a copy is to come.
