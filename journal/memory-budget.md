# Holding no more than a restart can

## The problem

With 1 GiB, tiny reservations killed an edge, and it could not restart to release them. The only limit was 25 million entries. Releases of unknown ids
shared that limit, and so could stop all admission. A third limit, of 16,384 lists of links, refused lists that were in use, and each refusal rewrote the log.

## One budget

Reading the heap would have made the limit depend on garbage, and the simulator could not replay it. A count of entries ignores that one can be ten times
another. So the edge adds up what its tables take, and counts for the worst start. That follows a lost disk: two backups' logs are in memory at once, and
one of their books beside its own. The sum is twice the tables plus six times what it takes to restate them, against five eighths of the machine's memory.

Three things had to change for that sum to be true.

- **The log could reach six times its worth.** Near the budget it is now compacted at twice, so it peaks at three times.
- **Replay never forgot a tombstone.** It forgets by the watermark now, as the running edge did.
- **Ids had a store for each length.** Filling and emptying the edge with each length in turn would have taken 16 times the memory. Pages of text are now cut afresh when they empty.

Lists of links are simply part of the sum. A route is logged when a record first needs it and forgotten with its last reservation, so a refusal leaves nothing behind.

## On real processes

Each edge was filled until it refused, had everything extended twice, and was then killed, powered off and wiped in turn. One run each:

| Limit | Reservations | Peak when full | After a restart | After a wipe |
| --- | --- | --- | --- | --- |
| `RLIMIT_DATA` 1 GiB, before the correction below | 1,075,000 with 36-byte ids | 323 MiB | 268 MiB | 690 MiB |
| `RLIMIT_DATA` 512 MiB, likewise | 187,000, each with its own group and owner | 276 MiB | 164 MiB | 231 MiB |
| `RLIMIT_DATA` 300 MiB | 123,000 | 119 MiB | 97 MiB | 100 MiB |
| `GOMEMLIMIT` 128 MiB | 39,000 with groups and owners | 74 MiB | 104 MiB | 122 MiB |

At 300 MiB the edge first died. `RLIMIT_DATA` counts about 150 MiB that the runtime maps and never touches, so 160 are now taken off it.
I did not run under a cgroup limit, so that source rests on its library.

A node lends a backup's whole log from memory, so an edge's backups should be no smaller than it is. Nothing checks that.

## Releases of ids that are not live

They may take half the budget, and past that a sixteenth each minute. A fixed allowance alone would refuse honest callers on an empty edge. Every such release
restarts the id's minute: the independent fault check saw an id come back 43 s after an acknowledged release, because a repeat did not. Raising a tombstone's time in place would
hold up its whole row, so the tombstone is cancelled and made anew, and cancelled ones count until they are forgotten.
